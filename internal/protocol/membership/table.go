package membership

import (
	"cmp"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// table has the latest record of each member. It performs no I/O, and is not safe for concurrent use.
type table struct {
	// generation includes every record.
	generation identity.Generation
	entries    map[placement.Position]*entry
	positions  map[identity.PublicKey]placement.Position
	// sharedKeys has the positions of each key that has several.
	sharedKeys map[identity.PublicKey][]placement.Position
	// members has the record of each entry, ascending by position.
	members []*identity.Member
	// buckets has the entries other than tombstones, ascending by version.
	buckets [wire.BucketCount][]*entry
	digests [wire.BucketCount]wire.Version
	// tombstones and tombstoneByVersion index the same entries.
	tombstones         tombstoneIndex
	tombstoneByVersion map[wire.Version]*identity.Member
	// firstDepartureAt is the earliest storedAt that a tombstone has had in this process, or zero.
	firstDepartureAt time.Time
	retirement       *retirementState
	// unsaved has the records that were stored since the last takeUnsaved.
	unsaved []*identity.Member
	// revokedRecords has the last record of each revoked member from before its revocation, if one is known.
	revokedRecords           map[placement.Position]*identity.Member
	hasUnsavedRevokedRecords bool
}

func newTable(generation identity.Generation) table {
	return table{
		generation: generation, retirement: &retirementState{},
		entries: map[placement.Position]*entry{}, positions: map[identity.PublicKey]placement.Position{},
		sharedKeys: map[identity.PublicKey][]placement.Position{}, tombstoneByVersion: map[wire.Version]*identity.Member{},
		revokedRecords: map[placement.Position]*identity.Member{},
	}
}

// entry is the table's row for one position.
type entry struct {
	member *identity.Member
	// version is zero for a tombstone. The buckets leave tombstones out, so that an exchange does not grow with the network's age.
	// A tombstone is sent in reply to any record that it supersedes.
	version wire.Version
	// lastHeardAt is when this node last had a heartbeat from the member, or learned this record.
	lastHeardAt sched.Instant
	storedAt    time.Time
	// processID is from the latest heartbeat, or zero.
	processID uint64
}

func searchVersion(bucket []*entry, version wire.Version) (int, bool) {
	return slices.BinarySearchFunc(bucket, version, func(known *entry, version wire.Version) int { return cmp.Compare(known.version, version) })
}

// toggleVersion adds changed to its bucket and digest, or removes it if it is there.
func (t *table) toggleVersion(changed *entry) {
	if changed.version == 0 {
		return
	}
	bucket := changed.version % wire.BucketCount
	t.digests[bucket] ^= changed.version
	entries := t.buckets[bucket]
	if index := slices.Index(entries, changed); index >= 0 {
		t.buckets[bucket] = slices.Delete(entries, index, index+1)
	} else {
		index, _ = searchVersion(entries, changed.version)
		t.buckets[bucket] = slices.Insert(entries, index, changed)
	}
}

// findMember returns the record at position, or nil.
func (t *table) findMember(position placement.Position) *identity.Member {
	if known := t.entries[position]; known != nil {
		return known.member
	}
	return nil
}

// findVersion returns the record with version, or nil.
func (t *table) findVersion(version wire.Version) *identity.Member {
	bucket := t.buckets[version%wire.BucketCount]
	if index, found := searchVersion(bucket, version); found {
		return bucket[index].member
	}
	return t.tombstoneByVersion[version]
}

// storeMember stores member if it is of the table's generation and supersedes the known record, and reports whether it did.
func (t *table) storeMember(member *identity.Member, now sched.Instant, wallTime time.Time) bool {
	if !t.generation.Includes(member.Incarnation) {
		return false
	}
	position, stored := member.Position(), &entry{member: member, lastHeardAt: now}
	if known := t.entries[position]; known != nil {
		if member.State == identity.StateRevoked {
			t.keepRevokedRecord(known.member)
		} else if known.member.State == identity.StateRevoked { // The network file is loaded before the saved table.
			t.keepRevokedRecord(member)
		}
		if identity.CompareMembers(member, known.member) <= 0 {
			return false
		}
		stored.processID = known.processID
		t.toggleVersion(known)
		delete(t.tombstoneByVersion, computeTombstoneVersion(known.member))
		defer t.indexKey(known.member.Certificate.PublicKey, position)
	}
	if member.GetState() != identity.StateDeparted {
		stored.version = computeRecordID(member)
	} else {
		t.tombstoneByVersion[computeTombstoneVersion(member)] = member
	}
	t.tombstones.setMember(member)
	t.toggleVersion(stored)
	t.entries[position] = stored
	t.setStoredAt(position, wallTime)
	t.indexKey(member.Certificate.PublicKey, position)
	if index, found := searchMembers(t.members, position); found {
		t.members[index] = member
	} else {
		t.members = slices.Insert(t.members, index, member)
	}
	t.unsaved = append(t.unsaved, member)
	return true
}

func (t *table) setStoredAt(position placement.Position, storedAt time.Time) {
	known := t.entries[position]
	known.storedAt = storedAt
	if known.version == 0 && (t.firstDepartureAt.IsZero() || storedAt.Before(t.firstDepartureAt)) {
		t.firstDepartureAt = storedAt
	}
}

// buildIndexRing returns the base of a first view. It includes the evicted members, so that their returns rebuild no position index.
func (t *table) buildIndexRing(ringCount int) *placement.Ring {
	holders := make([]placement.Holder, 0, len(t.members))
	for _, member := range t.members {
		if member.IsPresent() || len(member.Evictions) > 0 {
			holders = append(holders, member.Certificate.ToHolder())
		}
	}
	return placement.NewRings(ringCount, holders)
}

// takeUnsaved returns every record, or those that were stored since the previous call.
func (t *table) takeUnsaved(hasEveryMember bool) []savedMember {
	members := t.unsaved
	if t.unsaved = nil; hasEveryMember {
		members = t.members
	}
	saved := make([]savedMember, 0, len(members))
	for _, member := range members {
		if known := t.entries[member.Position()]; known != nil && known.member == member {
			saved = append(saved, savedMember{Member: member, StoredAtUnix: known.storedAt.Unix()})
		}
	}
	return saved
}

// removeRetiredTombstones keeps that of self, and returns the number of the others.
func (t *table) removeRetiredTombstones(self placement.Position) (count int) {
	for _, member := range t.members {
		if position := member.Position(); !member.IsPresent() && position != self && t.retirement.snapshot.Retires(getTenure(member)) {
			version := computeTombstoneVersion(member)
			delete(t.entries, position)
			delete(t.tombstoneByVersion, version)
			t.tombstones.removePosition(version)
			t.indexKey(member.Certificate.PublicKey, position)
			count++
		}
	}
	isRemoved := func(member *identity.Member) bool { return t.entries[member.Position()] == nil }
	t.members, t.unsaved = slices.DeleteFunc(t.members, isRemoved), slices.DeleteFunc(t.unsaved, isRemoved)
	return count
}
