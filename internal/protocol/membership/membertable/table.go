// Package membertable has the latest record of each member, with the indexes and digests by which two tables are compared.
// It performs no I/O, and verifies no record.
//
// A table is an immutable memberbase.Base, whose records are decoded on demand, and an overlay of the records that were stored since.
//
// Invariants:
//   - No result depends on which records are in the base, except that those have their StoredAt in whole seconds.
//   - Every query returns the same *identity.Member for one record, so callers may compare addresses.
//   - No change of a record takes time in proportion to the base, and neither does a Snapshot.
package membertable

import (
	"maps"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/core/pagedarray"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// Table has the latest record of each member. Its queries are safe for concurrent use while no method changes it or takes a snapshot.
type Table struct {
	// Generation includes every record.
	Generation identity.Generation
	records    snapshotEditor
	overlay
	// removedFromBase has the positions whose records in the base were removed. A lower record may have been stored there since.
	removedFromBase map[placement.Position]bool
	// baseContacts is by slot of the base. A zero LastHeardAt stands for adoptedAt, and a zero time in the base for adoptionTime.
	baseContacts pagedarray.Editor[Contact]
	adoptedAt    sched.Instant
	adoptionTime time.Time

	Digests        [wire.BucketCount]wire.Version
	tombstones     tombstoneIndex
	tombstoneCount int
	superseded     supersededIndex
	// FirstDepartureAt is the earliest StoredAt that a tombstone has had in this process, or zero.
	FirstDepartureAt time.Time
	Retirement       *RetirementState
	// unsaved has the records that were stored since the last TakeUnsaved.
	unsaved []*identity.Member
	// RevokedRecords has the last record of each revoked member from before its revocation, if one is known.
	RevokedRecords           map[placement.Position]*identity.Member
	HasUnsavedRevokedRecords bool
}

// New returns an empty table of generation, for a network with ringCount rings.
func New(generation identity.Generation, ringCount int) *Table {
	return &Table{
		Generation: generation, records: snapshotEditor{base: newInternedBase(memberbase.NewEmpty(ringCount), nil)}, overlay: newOverlay(),
		removedFromBase: map[placement.Position]bool{}, Retirement: &RetirementState{}, RevokedRecords: map[placement.Position]*identity.Member{},
	}
}

// Entry is the table's row for one position.
type Entry struct {
	Member *identity.Member
	// Version is zero for a tombstone. The buckets leave tombstones out, so that an exchange does not grow with the network's age.
	// A tombstone is sent in reply to any record that it supersedes.
	Version  wire.Version
	StoredAt time.Time
	Contact
}

// Contact is what the node knows of a member from heartbeats.
type Contact struct {
	// LastHeardAt is when this node last had a heartbeat from the member, or learned this record.
	LastHeardAt sched.Instant
	// SealedSilence is from the seal of the previous process. It is zero once LastHeardAt has changed.
	SealedSilence time.Duration
	// ProcessID is from the latest heartbeat, or zero.
	ProcessID uint64
}

// FindEntry returns a copy of the entry at position, or nil. SetContact changes an entry.
func (t *Table) FindEntry(position placement.Position) *Entry {
	if known := t.entries[position]; known != nil {
		return new(*known)
	}
	found, exists := t.records.peek().findRow(position)
	if !exists {
		return nil
	}
	known := &Entry{Member: t.records.base.getMember(found.slot), StoredAt: t.getBaseStoredAt(found.slot), Contact: t.getBaseContact(found.slot)}
	if known.Member.GetState() != identity.StateDeparted {
		known.Version = wire.Version(t.GetBase().GetVersion(found.slot))
	}
	return known
}

// FindStoredAt returns that of the entry at position, if there is one. It decodes nothing.
func (t *Table) FindStoredAt(position placement.Position) (_ time.Time, exists bool) {
	if known := t.entries[position]; known != nil {
		return known.StoredAt, true
	} else if found, exists := t.records.peek().findRow(position); exists {
		return t.getBaseStoredAt(found.slot), true
	}
	return time.Time{}, false
}

func (t *Table) getBaseStoredAt(slot int) time.Time {
	if storedAtUnix := t.GetBase().GetStoredAtUnix(slot); storedAtUnix != 0 {
		return time.Unix(storedAtUnix, 0)
	}
	return t.adoptionTime
}

func (t *Table) getBaseContact(slot int) Contact {
	contact := t.baseContacts.Get(slot)
	if contact.LastHeardAt == 0 {
		contact.LastHeardAt = t.adoptedAt
	}
	return contact
}

// SetContact replaces that of the entry at position, which must exist.
func (t *Table) SetContact(position placement.Position, contact Contact) {
	if known := t.entries[position]; known != nil {
		known.Contact = contact
	} else if slot, found := t.GetBase().GetIndex().FindSlot(position); found {
		t.baseContacts.Set(slot, contact)
	}
}

// FindMember returns the record at position, or nil.
func (t *Table) FindMember(position placement.Position) *identity.Member {
	if known := t.entries[position]; known != nil {
		return known.Member
	}
	return t.records.peek().FindMember(position)
}

// TakeSnapshot returns the current records. It counts as a change for concurrent queries.
func (t *Table) TakeSnapshot() Snapshot { return t.records.freeze() }

// isInBase reports whether the table still has the record at slot of its base.
func (t *Table) isInBase(slot int) bool { return t.records.replaced.Get(slot) == nil }

// findBaseVersion returns the slot of the record of the base that has version and is still in the table, if there is one.
func (t *Table) findBaseVersion(version wire.Version) (slot int, found bool) {
	for slot := range t.GetBase().WalkVersionSlots(uint64(version)) {
		if t.isInBase(slot) {
			return slot, true
		}
	}
	return 0, false
}

// FindVersion returns the record or the tombstone with version, or nil.
func (t *Table) FindVersion(version wire.Version) *identity.Member {
	if slot, found := t.findBaseVersion(version); found {
		return t.records.base.getMember(slot)
	}
	return t.findVersion(version)
}

// HasVersion reports whether FindVersion has a result. It decodes nothing.
func (t *Table) HasVersion(version wire.Version) bool {
	_, found := t.findBaseVersion(version)
	return found || t.findVersion(version) != nil
}

// StoreMember stores member if it is of the table's generation and supersedes the known record, and reports whether it did.
func (t *Table) StoreMember(member *identity.Member, now sched.Instant, wallTime time.Time) bool {
	if !t.Generation.Includes(member.Incarnation) {
		return false
	}
	position, stored := member.Position(), &Entry{Member: member, Contact: Contact{LastHeardAt: now}}
	if known := t.FindEntry(position); known != nil {
		if member.State == identity.StateRevoked {
			t.KeepRevokedRecord(known.Member)
		} else if known.Member.State == identity.StateRevoked { // The network file is loaded before the saved table.
			t.KeepRevokedRecord(member)
		}
		if identity.CompareMembers(member, known.Member) <= 0 {
			return false
		}
		stored.ProcessID = known.ProcessID
		t.superseded.addEntry(known)
		t.unindexEntry(known)
	}
	if member.GetState() == identity.StateDeparted {
		t.tombstones.setVersion(ComputeTombstoneVersion(member))
		t.tombstoneCount++
	} else {
		stored.Version = ComputeRecordID(member)
		t.Digests[stored.Version%wire.BucketCount] ^= stored.Version
	}
	t.addEntry(stored)
	t.records.setMember(position, member)
	t.SetStoredAt(position, wallTime)
	t.unsaved = append(t.unsaved, member)
	return true
}

// unindexEntry removes known, a result of FindEntry, from the digests and the overlay. The caller then replaces it in records.
func (t *Table) unindexEntry(known *Entry) {
	if t.Digests[known.Version%wire.BucketCount] ^= known.Version; known.Version == 0 {
		t.tombstones.removePosition(ComputeTombstoneVersion(known.Member))
		t.tombstoneCount--
	}
	t.removeEntry(known.Member.Position())
}

// RemoveMember removes the record at position, if there is one.
func (t *Table) RemoveMember(position placement.Position) {
	known := t.FindEntry(position)
	if known == nil {
		return
	}
	t.unindexEntry(known)
	t.records.setMember(position, nil)
	if _, isInBase := t.GetBase().GetIndex().FindSlot(position); isInBase {
		t.removedFromBase[position] = true
	}
}

// ListRemovedFromBase returns the positions for which RemoveMember must precede the records of TakeUnsaved, to restore the table from its base.
func (t *Table) ListRemovedFromBase() []placement.Position {
	return slices.SortedFunc(maps.Keys(t.removedFromBase), placement.Position.Compare)
}

// SetStoredAt sets the time of the record at position, which StoreMember has just stored.
func (t *Table) SetStoredAt(position placement.Position, storedAt time.Time) {
	known := t.entries[position]
	if known.StoredAt = storedAt; known.Version == 0 {
		t.noteDepartureTime(storedAt)
	}
}

func (t *Table) noteDepartureTime(storedAt time.Time) {
	if t.FirstDepartureAt.IsZero() || storedAt.Before(t.FirstDepartureAt) {
		t.FirstDepartureAt = storedAt
	}
}

// TakeUnsaved returns every record that is not in the base, or those that were stored since the previous call.
func (t *Table) TakeUnsaved(hasEveryMember bool) []SavedMember {
	members := t.unsaved
	if t.unsaved = nil; hasEveryMember {
		members = make([]*identity.Member, 0, len(t.entries))
		for _, known := range t.entries {
			members = append(members, known.Member)
		}
		slices.SortFunc(members, ComparePositions)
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
	return len(t.ListRevocations(publicKey)) > 0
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
	for member := range t.records.peek().WalkSuccessors(position) {
		if member.Position == position {
			continue
		} else if member.IsPresent() {
			break
		}
		absent = append(absent, t.FindMember(member.Position))
	}
	return absent
}

// ListEveryRevocation returns the revocations in ascending order of position. It decodes no other record.
func (t *Table) ListEveryRevocation() (revocations []*identity.Member) {
	for member := range t.records.peek().WalkSummaries(placement.Position{}) {
		if member.State == identity.StateRevoked {
			revocations = append(revocations, t.FindMember(member.Position))
		}
	}
	return revocations
}

// SavedMember is the durable part of an Entry.
type SavedMember struct {
	_            struct{} `cbor:",toarray"`
	Member       *identity.Member
	StoredAtUnix int64
}

// MarshalCBOR implements cbor.Marshaler. It returns the default encoding, without an allocation for each key and signature.
func (m SavedMember) MarshalCBOR() ([]byte, error) {
	type plain SavedMember
	return codec.Encode((*plain)(&m)), nil
}

// GetTenure returns the position and the incarnation of member.
func GetTenure(member *identity.Member) voting.Tenure {
	return voting.Tenure{Position: member.Position(), Incarnation: member.Incarnation}
}

// ComputeRecordID is memberbase.ComputeRecordID.
func ComputeRecordID(member *identity.Member) wire.Version {
	return wire.Version(memberbase.ComputeRecordID(member))
}

// ComparePositions orders members by position.
func ComparePositions(a, b *identity.Member) int { return a.Position().Compare(b.Position()) }

// SearchMembers is slices.BinarySearch for position in members, which ascend by position.
func SearchMembers(members []*identity.Member, position placement.Position) (int, bool) {
	return slices.BinarySearchFunc(members, position, func(member *identity.Member, position placement.Position) int {
		return member.Certificate.Position.Compare(position)
	})
}
