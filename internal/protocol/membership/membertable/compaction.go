package membertable

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/core/pagedarray"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// AdoptBase gives an empty table the records of base, as if it had stored them at now. It decodes none of them.
func (t *Table) AdoptBase(base *memberbase.Base, now sched.Instant, wallTime time.Time) {
	t.records, t.adoptedAt, t.adoptionTime = snapshotEditor{base: newInternedBase(base, t.records.base)}, now, wallTime
	for slot := range base.Len() {
		version := wire.Version(base.GetVersion(slot))
		if base.GetSummary(slot).GetState() != identity.StateDeparted {
			t.Digests[version%wire.BucketCount] ^= version
			continue
		}
		t.tombstones.setVersion(version)
		t.tombstoneCount++
		t.noteDepartureTime(t.getBaseStoredAt(slot))
	}
}

// ListMissing returns the records of other, which may be nil, that differ from the table's at their positions. It decodes only those.
func (t *Table) ListMissing(other *memberbase.Base) (missing []SavedMember) {
	if other == nil || other == t.GetBase() {
		return nil
	}
	for slot := range other.Len() {
		if t.FindVersionAt(other.GetIndex().GetPosition(slot)) != wire.Version(other.GetVersion(slot)) {
			missing = append(missing, SavedMember{Member: decodeMember(other, slot), StoredAtUnix: other.GetStoredAtUnix(slot)})
		}
	}
	return missing
}

// GetBase returns the base, which is empty unless AdoptBase or FinishCompaction has set it.
func (t *Table) GetBase() *memberbase.Base { return t.records.base.Base }

// CountOverlay returns the number of positions at which the table differs from its base.
func (t *Table) CountOverlay() int { return len(t.entries) + len(t.removedFromBase) }

// Compaction turns the records of a table at one time into its next base.
type Compaction struct {
	snapshot Snapshot
	// storedAtUnix has the time of each record of the overlay.
	storedAtUnix map[*identity.Member]int64
}

// BeginCompaction takes time in proportion to the overlay. Until FinishCompaction, only StoreMember and SetContact may change the table.
func (t *Table) BeginCompaction() *Compaction {
	compaction := &Compaction{snapshot: t.TakeSnapshot(), storedAtUnix: make(map[*identity.Member]int64, len(t.entries))}
	for _, known := range t.entries {
		compaction.storedAtUnix[known.Member] = known.StoredAt.Unix()
	}
	return compaction
}

// EncodeBase returns the content of the next base. It does not use the table, and so needs no lock.
func (c *Compaction) EncodeBase() (content []byte, err error) {
	builder := memberbase.NewSuccessorBuilder(c.snapshot.GetBase(), len(c.storedAtUnix))
	c.snapshot.yieldRows(cursor{}, c.snapshot.getEnd(), 1, func(next row) bool {
		if next.member != nil {
			err = builder.AddMember(next.member, c.storedAtUnix[next.member])
		} else {
			err = builder.CopyMember(next.slot)
		}
		return err == nil
	})
	if err != nil {
		return nil, err
	}
	return builder.Encode(), nil
}

// FinishCompaction replaces the base by next, which has the result of compaction.EncodeBase. Every query has the same result as before,
// except that StoredAt is rounded down to a second. TakeUnsaved must then be called for every member.
func (t *Table) FinishCompaction(compaction *Compaction, next *memberbase.Base) {
	base, overlay, slot := newInternedBase(next, t.records.base), t.entries, 0
	var contacts pagedarray.Editor[Contact]
	compaction.snapshot.yieldRows(cursor{}, compaction.snapshot.getEnd(), 1, func(compacted row) bool {
		if compacted.member == nil {
			contacts.Set(slot, t.getBaseContact(compacted.slot))
		} else if base.internMember(slot, compacted.member); overlay[compacted.member.Position()].Member == compacted.member {
			contacts.Set(slot, overlay[compacted.member.Position()].Contact)
			delete(overlay, compacted.member.Position())
		}
		slot++
		return true
	})
	t.records, t.baseContacts, t.overlay, t.removedFromBase = snapshotEditor{base: base}, contacts, newOverlay(), map[placement.Position]bool{}
	for position, later := range overlay {
		t.records.setMember(position, later.Member)
		t.addEntry(later)
	}
}
