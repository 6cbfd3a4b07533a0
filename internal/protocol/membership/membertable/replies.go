package membertable

import (
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/versiontree"
)

// This file has a table's side of the comparisons that peers request.

// ComputeDigest covers every record but the tombstones.
func (t *Table) ComputeDigest() (digest wire.Version) {
	for _, bucketDigest := range t.Digests {
		digest ^= bucketDigest
	}
	return digest
}

// HandleCompareMembers answers wire.MethodCompareMembers.
func (t *Table) HandleCompareMembers(request *wire.CompareMembers) transport.Message {
	if reply := versiontree.AnswerComparison(t, &t.Digests, request); reply != nil {
		return wire.Encode(wire.StatusOK, reply)
	}
	return wire.StatusMalformed.NewReply()
}

// compareTombstones answers a request for a prefix. depth is below MaxPrefixDepth.
func (t *Table) compareTombstones(prefix wire.Version, depth uint8) wire.CompareTombstonesReply {
	var versions []wire.Version
	for part := range t.tombstones.walkVersions(prefix, depth) {
		if len(versions)+len(part) > TombstonePageSize {
			return wire.CompareTombstonesReply{Digests: t.tombstones.computeChildDigests(prefix, depth)}
		}
		versions = append(versions, part...)
	}
	return wire.CompareTombstonesReply{Versions: versions}
}

// ConfirmRetirement answers wire.MethodConfirmRetirement for a node that hasLease.
func (t *Table) ConfirmRetirement(request *wire.ConfirmRetirement, hasLease bool) transport.Message {
	reply := wire.ConfirmRetirementReply{HasLease: hasLease}
	for _, tenure := range request.Tenures {
		// A member that returns without the latest floor supersedes its tombstone by a record that the table refuses.
		known := t.FindMember(tenure.Position)
		isUnknown := known == nil || !known.IsPresent() && known.Incarnation < tenure.Incarnation
		reply.IsForgotten = append(reply.IsForgotten, isUnknown && t.Retirement.Snapshot.Retires(tenure))
	}
	return wire.Encode(wire.StatusOK, &reply)
}

// FindVersionAt returns the version of the record or the tombstone at position, or zero. It decodes nothing.
func (t *Table) FindVersionAt(position placement.Position) wire.Version {
	switch found, exists := t.records.peek().findRow(position); {
	case !exists:
		return 0
	case found.member != nil:
		return wire.Version(memberbase.ComputeVersion(found.member))
	default:
		return wire.Version(t.GetBase().GetVersion(found.slot))
	}
}

// ComputeFullDigest covers every record and every tombstone.
func (t *Table) ComputeFullDigest() wire.Version { return t.ComputeDigest() ^ t.tombstones.digest }

// GetTombstoneDigest covers every tombstone.
func (t *Table) GetTombstoneDigest() wire.Version { return t.tombstones.digest }

// CountTombstones takes constant time.
func (t *Table) CountTombstones() int { return t.tombstoneCount }

// HasTombstone reports whether the table has the tombstone with version.
func (t *Table) HasTombstone(version wire.Version) bool { return t.tombstones.hasVersion(version) }

// ComputeTombstoneDigests returns the digest of the tombstones for each digit that can follow the first depth digits of prefix.
func (t *Table) ComputeTombstoneDigests(prefix wire.Version, depth uint8) []wire.Version {
	return t.tombstones.computeChildDigests(prefix, depth)
}

// AppendVersions appends the versions of bucket, which is below wire.BucketCount, in ascending order. It has no tombstones.
func (t *Table) AppendVersions(versions []wire.Version, bucket uint8) []wire.Version {
	later := t.buckets[bucket]
	for slot, version := range t.GetBase().WalkBucket(bucket) {
		for ; len(later) > 0 && later[0].version < wire.Version(version); later = later[1:] {
			versions = append(versions, later[0].version)
		}
		if t.isInBase(slot) {
			versions = append(versions, wire.Version(version))
		}
	}
	for _, known := range later {
		versions = append(versions, known.version)
	}
	return versions
}

// HandleCompareTombstones answers wire.MethodCompareTombstones.
func (t *Table) HandleCompareTombstones(request *wire.CompareTombstones, hasSupport bool) transport.Message {
	if request.Depth >= MaxPrefixDepth || len(request.Positions) > TombstonePageSize {
		return wire.StatusMalformed.NewReply()
	}
	reply := wire.CompareTombstonesReply{HasSupport: hasSupport}
	if len(request.Positions) > 0 {
		for _, position := range request.Positions {
			reply.Versions = append(reply.Versions, t.FindVersionAt(position))
		}
		return wire.Encode(wire.StatusOK, &reply)
	}
	return wire.Encode(wire.StatusOK, new(t.compareTombstones(request.Prefix, request.Depth)))
}

// TombstonePageSize keeps a page of evictions, with their votes, near 100 kB.
const TombstonePageSize = 64
