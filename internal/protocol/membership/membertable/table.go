// Package membertable has the latest record of each member, with the indexes and digests by which two tables are compared.
// It performs no I/O, and verifies no record.
package membertable

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// Table has the latest record of each member. It performs no I/O, and is not safe for concurrent use.
type Table struct {
	// Generation includes every record.
	Generation identity.Generation
	entries    map[placement.Position]*Entry
	positions  map[identity.PublicKey]placement.Position
	// sharedKeys has the positions of each key that has several.
	sharedKeys map[identity.PublicKey][]placement.Position
	// Members has the record of each entry, ascending by position.
	Members []*identity.Member
	// buckets has the entries other than tombstones, ascending by version.
	buckets [wire.BucketCount][]*Entry
	Digests [wire.BucketCount]wire.Version
	// tombstones and tombstoneByVersion index the same entries.
	tombstones         tombstoneIndex
	tombstoneByVersion map[wire.Version]*identity.Member
	superseded         supersededIndex
	// FirstDepartureAt is the earliest StoredAt that a tombstone has had in this process, or zero.
	FirstDepartureAt time.Time
	Retirement       *RetirementState
	// unsaved has the records that were stored since the last TakeUnsaved.
	unsaved []*identity.Member
	// RevokedRecords has the last record of each revoked member from before its revocation, if one is known.
	RevokedRecords           map[placement.Position]*identity.Member
	HasUnsavedRevokedRecords bool
}

// New returns an empty table of generation.
func New(generation identity.Generation) Table {
	return Table{
		Generation: generation, Retirement: &RetirementState{},
		entries: map[placement.Position]*Entry{}, positions: map[identity.PublicKey]placement.Position{},
		sharedKeys: map[identity.PublicKey][]placement.Position{}, tombstoneByVersion: map[wire.Version]*identity.Member{},
		RevokedRecords: map[placement.Position]*identity.Member{},
	}
}

// Entry is the table's row for one position.
type Entry struct {
	Member *identity.Member
	// Version is zero for a tombstone. The buckets leave tombstones out, so that an exchange does not grow with the network's age.
	// A tombstone is sent in reply to any record that it supersedes.
	Version wire.Version
	// LastHeardAt is when this node last had a heartbeat from the member, or learned this record.
	LastHeardAt sched.Instant
	// SealedSilence is from the seal of the previous process. It is zero once LastHeardAt has changed.
	SealedSilence time.Duration
	StoredAt      time.Time
	// ProcessID is from the latest heartbeat, or zero.
	ProcessID uint64
}

func searchVersion(bucket []*Entry, version wire.Version) (int, bool) {
	return slices.BinarySearchFunc(bucket, version, func(known *Entry, version wire.Version) int { return cmp.Compare(known.Version, version) })
}

// toggleVersion adds changed to its bucket and digest, or removes it if it is there.
func (t *Table) toggleVersion(changed *Entry) {
	if changed.Version == 0 {
		return
	}
	bucket := changed.Version % wire.BucketCount
	t.Digests[bucket] ^= changed.Version
	entries := t.buckets[bucket]
	if index := slices.Index(entries, changed); index >= 0 {
		t.buckets[bucket] = slices.Delete(entries, index, index+1)
	} else {
		index, _ = searchVersion(entries, changed.Version)
		t.buckets[bucket] = slices.Insert(entries, index, changed)
	}
}

// FindEntry returns the entry at position, or nil.
func (t *Table) FindEntry(position placement.Position) *Entry { return t.entries[position] }

// FindMember returns the record at position, or nil.
func (t *Table) FindMember(position placement.Position) *identity.Member {
	if known := t.entries[position]; known != nil {
		return known.Member
	}
	return nil
}

// FindVersion returns the record with version, or nil.
func (t *Table) FindVersion(version wire.Version) *identity.Member {
	bucket := t.buckets[version%wire.BucketCount]
	if index, found := searchVersion(bucket, version); found {
		return bucket[index].Member
	}
	return t.tombstoneByVersion[version]
}

// StoreMember stores member if it is of the table's generation and supersedes the known record, and reports whether it did.
func (t *Table) StoreMember(member *identity.Member, now sched.Instant, wallTime time.Time) bool {
	if !t.Generation.Includes(member.Incarnation) {
		return false
	}
	position, stored := member.Position(), &Entry{Member: member, LastHeardAt: now}
	if known := t.entries[position]; known != nil {
		if member.State == identity.StateRevoked {
			t.KeepRevokedRecord(known.Member)
		} else if known.Member.State == identity.StateRevoked { // The network file is loaded before the saved table.
			t.KeepRevokedRecord(member)
		}
		if identity.CompareMembers(member, known.Member) <= 0 {
			return false
		}
		stored.ProcessID = known.ProcessID
		t.toggleVersion(known)
		t.superseded.addEntry(known)
		delete(t.tombstoneByVersion, ComputeTombstoneVersion(known.Member))
		defer t.indexKey(known.Member.Certificate.PublicKey, position)
	}
	if member.GetState() != identity.StateDeparted {
		stored.Version = ComputeRecordID(member)
	} else {
		t.tombstoneByVersion[ComputeTombstoneVersion(member)] = member
	}
	t.tombstones.setMember(member)
	t.toggleVersion(stored)
	t.entries[position] = stored
	t.SetStoredAt(position, wallTime)
	t.indexKey(member.Certificate.PublicKey, position)
	if index, found := SearchMembers(t.Members, position); found {
		t.Members[index] = member
	} else {
		t.Members = slices.Insert(t.Members, index, member)
	}
	t.unsaved = append(t.unsaved, member)
	return true
}

// SetStoredAt sets the time at which the node stored the record at position, which must exist.
func (t *Table) SetStoredAt(position placement.Position, storedAt time.Time) {
	known := t.entries[position]
	known.StoredAt = storedAt
	if known.Version == 0 && (t.FirstDepartureAt.IsZero() || storedAt.Before(t.FirstDepartureAt)) {
		t.FirstDepartureAt = storedAt
	}
}

// BuildIndexRing returns the base of a first view. It includes the evicted members, so that their returns rebuild no position index.
func (t *Table) BuildIndexRing(ringCount int) *placement.Ring {
	holders := make([]placement.Holder, 0, len(t.Members))
	for _, member := range t.Members {
		if member.IsPresent() || len(member.Evictions) > 0 {
			holders = append(holders, member.Certificate.ToHolder())
		}
	}
	return placement.NewRings(ringCount, holders)
}

// TakeUnsaved returns every record, or those that were stored since the previous call.
func (t *Table) TakeUnsaved(hasEveryMember bool) []SavedMember {
	members := t.unsaved
	if t.unsaved = nil; hasEveryMember {
		members = t.Members
	}
	saved := make([]SavedMember, 0, len(members))
	for _, member := range members {
		if known := t.entries[member.Position()]; known != nil && known.Member == member {
			saved = append(saved, SavedMember{Member: member, StoredAtUnix: known.StoredAt.Unix()})
		}
	}
	return saved
}

// IsKeyRevoked reports whether any position of publicKey is revoked. An authority that has lost part of its ledger may not know the others.
// Those get no grant, and so are evicted.
func (t *Table) IsKeyRevoked(publicKey identity.PublicKey) bool {
	position, found := t.positions[publicKey]
	return found && t.FindMember(position).State == identity.StateRevoked
}

// KeepRevokedRecord keeps member, which a revocation supersedes, unless a later such record is known.
func (t *Table) KeepRevokedRecord(member *identity.Member) {
	kept := *member
	kept.Evictions = nil
	known := t.RevokedRecords[kept.Position()]
	if kept.State != identity.StateRevoked && (known == nil || identity.CompareMembers(&kept, known) > 0) {
		t.RevokedRecords[kept.Position()], t.HasUnsavedRevokedRecords = &kept, true
	}
}

// TakeRevokedRecords returns all of RevokedRecords if hasEveryMember or if any has changed since the previous call.
func (t *Table) TakeRevokedRecords(hasEveryMember bool) []*identity.Member {
	if !hasEveryMember && !t.HasUnsavedRevokedRecords {
		return nil
	}
	t.HasUnsavedRevokedRecords = false
	return slices.SortedFunc(maps.Values(t.RevokedRecords), ComparePositions)
}

// FindRevokedRecord returns the element of RevokedRecords with version, which is the complement of that of its revocation, or nil.
func (t *Table) FindRevokedRecord(version wire.Version) *identity.Member {
	if revocation := t.FindVersion(^version); revocation != nil {
		return t.RevokedRecords[revocation.Position()]
	}
	return nil
}

// ListAbsentSuccessors returns the members between the one at position and the next present one.
func (t *Table) ListAbsentSuccessors(position placement.Position) (absent []*identity.Member) {
	index, _ := SearchMembers(t.Members, position)
	for offset := 1; offset < len(t.Members); offset++ {
		member := t.Members[(index+offset)%len(t.Members)]
		if member.IsPresent() {
			break
		}
		absent = append(absent, member)
	}
	return absent
}

// SavedMember is the durable part of an Entry.
type SavedMember struct {
	_            struct{} `cbor:",toarray"`
	Member       *identity.Member
	StoredAtUnix int64
}

// GetTenure returns the position and the incarnation of member.
func GetTenure(member *identity.Member) voting.Tenure {
	return voting.Tenure{Position: member.Position(), Incarnation: member.Incarnation}
}

// ComputeRecordID returns the version of a present member. It also tells an eviction from the record that it supersedes.
func ComputeRecordID(member *identity.Member) wire.Version {
	digest := sha256.Sum256(member.Signature[:])
	return wire.Version(binary.BigEndian.Uint64(digest[:]) + uint64(min(len(member.Evictions), 1)) + uint64(member.GetHandOverStage()))
}

// ComparePositions orders members by position.
func ComparePositions(a, b *identity.Member) int { return a.Position().Compare(b.Position()) }

// SearchMembers is slices.BinarySearch for position in members, which ascend by position.
func SearchMembers(members []*identity.Member, position placement.Position) (int, bool) {
	return slices.BinarySearchFunc(members, position, func(member *identity.Member, position placement.Position) int {
		return member.Certificate.Position.Compare(position)
	})
}
