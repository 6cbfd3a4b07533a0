package membership

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
)

// This file has the Table of the packages exchange, catchup, probe and revoked, which describe its methods.

// GetDigests returns the digest of each bucket.
func (d *memberDirectory) GetDigests() [wire.BucketCount]wire.Version {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.table.Digests
}

// ComputeTableDigest covers every record but the tombstones.
func (d *memberDirectory) ComputeTableDigest() wire.Version {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.table.ComputeDigest()
}

// handleCompareMembers answers wire.MethodCompareMembers.
func (d *memberDirectory) handleCompareMembers(request *wire.CompareMembers) transport.Message {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.table.HandleCompareMembers(request)
}

// FindByVersion returns the record or the tombstone with version, or one that has recently superseded it, or nil.
func (d *memberDirectory) FindByVersion(version wire.Version) *identity.Member {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return cmp.Or(d.table.FindVersion(version), d.table.FindRevokedRecord(version), d.table.FindSuccessor(version))
}

// GetTombstoneDigest covers every tombstone.
func (d *memberDirectory) GetTombstoneDigest() wire.Version {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.table.GetTombstoneDigest()
}

// handleCompareTombstones answers wire.MethodCompareTombstones.
func (d *memberDirectory) handleCompareTombstones(request *wire.CompareTombstones, hasSupport bool) transport.Message {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.table.HandleCompareTombstones(request, hasSupport)
}

func (d *memberDirectory) AppendVersions(versions []wire.Version, bucket uint8) []wire.Version {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.table.AppendVersions(versions, bucket)
}

func (d *memberDirectory) SelectMissing(versions []wire.Version) (missing []wire.Version, successors []*identity.Member) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	missing = slices.DeleteFunc(versions, func(version wire.Version) bool {
		if d.table.HasVersion(version) {
			return true
		}
		successor := d.table.FindSuccessor(version)
		if successor != nil {
			successors = append(successors, successor)
		}
		return successor != nil
	})
	return missing, successors
}

func (d *memberDirectory) CompareTombstones(versions []wire.Version, prefix wire.Version, depth uint8) (missing, digests []wire.Version) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return slices.DeleteFunc(versions, d.table.HasTombstone), d.table.ComputeTombstoneDigests(prefix, depth)
}

func (d *memberDirectory) ListAbsentSuccessors() []*identity.Member {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.table.ListAbsentSuccessors(d.position)
}

func (d *memberDirectory) FindRevokedRecord(position placement.Position) *identity.Member {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.table.RevokedRecords[position]
}

func (d *memberDirectory) ListRevokedRecords() []*identity.Member {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return slices.SortedFunc(maps.Values(d.table.RevokedRecords), membertable.ComparePositions)
}

func (d *memberDirectory) KeepRevokedRecord(verified *identity.Member) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.table.KeepRevokedRecord(verified); d.table.HasUnsavedRevokedRecords {
		d.state.NoteChange()
	}
}
