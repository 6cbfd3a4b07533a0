package membership

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// This file has a table's side of the comparisons that peers request.

// computeDigest covers every record but the tombstones.
func (t *table) computeDigest() (digest wire.Version) {
	for _, bucketDigest := range t.digests {
		digest ^= bucketDigest
	}
	return digest
}

func (t *table) compareMembers(request *wire.CompareMembers) (reply wire.CompareMembersReply) {
	for bucket, digest := range t.digests {
		if digest == request.Digests[bucket] {
			continue
		}
		reply.Buckets = append(reply.Buckets, uint8(bucket))
		for _, known := range t.buckets[bucket] {
			reply.Versions = append(reply.Versions, known.version)
		}
	}
	return reply
}

// compareTombstones answers a request for a prefix. depth is below maxPrefixDepth.
func (t *table) compareTombstones(prefix wire.Version, depth uint8) wire.CompareTombstonesReply {
	var versions []wire.Version
	for part := range t.tombstones.walkVersions(prefix, depth) {
		if len(versions)+len(part) > tombstonePageSize {
			return wire.CompareTombstonesReply{Digests: t.tombstones.computeChildDigests(prefix, depth)}
		}
		versions = append(versions, part...)
	}
	return wire.CompareTombstonesReply{Versions: versions}
}

func (t *table) confirmRetirement(request *wire.ConfirmRetirement, hasLease bool) transport.Message {
	reply := wire.ConfirmRetirementReply{HasLease: hasLease}
	for _, tenure := range request.Tenures {
		// A member that returns without the latest floor supersedes its tombstone by a record that the table refuses.
		known := t.findMember(tenure.Position)
		isUnknown := known == nil || !known.IsPresent() && known.Incarnation < tenure.Incarnation
		reply.IsForgotten = append(reply.IsForgotten, isUnknown && t.retirement.snapshot.Retires(tenure))
	}
	return wire.Encode(wire.StatusOK, &reply)
}

// computeVersion returns the version of a record or a tombstone, or zero for nil.
func computeVersion(member *identity.Member) wire.Version {
	switch {
	case member == nil:
		return 0
	case member.GetState() == identity.StateDeparted:
		return computeTombstoneVersion(member)
	}
	return computeRecordID(member)
}
