package membertable

import (
	"iter"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/memberbase"
	"github.com/fenwick-commons/fenwick/internal/core/pagedarray"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// Snapshot has the records of a Table at one time. It is immutable, and safe for concurrent use.
type Snapshot struct {
	base *internedBase
	// replaced has, by slot of the base, the record that the table has instead, or removedRecord.
	replaced pagedarray.Array[*identity.Member]
	// added has the records at the positions that the base lacks, in ascending order.
	added []*identity.Member
}

// removedRecord stands for no record in Snapshot.replaced.
var removedRecord = new(identity.Member)

// row is one record of a Snapshot: member, or that at slot of the base if member is nil.
type row struct {
	member *identity.Member
	slot   int
}

// NewSnapshot returns the snapshot of members, which ascend by position, in a network with ringCount rings.
func NewSnapshot(ringCount int, members []*identity.Member) Snapshot {
	return Snapshot{base: newInternedBase(memberbase.NewEmpty(ringCount), nil), added: slices.Clone(members)}
}

// GetBase returns the base, some of whose records s may have replaced.
func (s Snapshot) GetBase() *memberbase.Base { return s.base.Base }

// BoundCount returns the number of records, including those that were removed from the base.
func (s Snapshot) BoundCount() int { return s.base.Len() + len(s.added) }

// WithoutOverlay returns the snapshot with exactly the records of the base.
func (s Snapshot) WithoutOverlay() Snapshot { return Snapshot{base: s.base} }

// HasSameBase reports whether s and other are from one table, without a compaction between them.
func (s Snapshot) HasSameBase(other Snapshot) bool { return s.base == other.base }

func (s Snapshot) getBaseRow(slot int) (_ row, exists bool) {
	member := s.replaced.Get(slot)
	return row{member, slot}, member != removedRecord
}

func (s Snapshot) findRow(position placement.Position) (_ row, exists bool) {
	if slot, found := s.base.GetIndex().FindSlot(position); found {
		return s.getBaseRow(slot)
	}
	if index, found := SearchMembers(s.added, position); found {
		return row{member: s.added[index]}, true
	}
	return row{}, false
}

func (s Snapshot) getMember(r row) *identity.Member {
	if r.member != nil {
		return r.member
	}
	return s.base.getMember(r.slot)
}

func (s Snapshot) getSummary(r row) identity.Summary {
	if r.member != nil {
		return r.member.Summarize()
	}
	return s.base.GetSummary(r.slot)
}

// FindMember returns the record at position, or nil.
func (s Snapshot) FindMember(position placement.Position) *identity.Member {
	if found, exists := s.findRow(position); exists {
		return s.getMember(found)
	}
	return nil
}

// FindSummary returns the summary of the record at position, if there is one. It decodes nothing.
func (s Snapshot) FindSummary(position placement.Position) (_ identity.Summary, exists bool) {
	if found, exists := s.findRow(position); exists {
		return s.getSummary(found), true
	}
	return identity.Summary{}, false
}

// FindPublicKey returns that of the record at position, or zero. It decodes nothing.
func (s Snapshot) FindPublicKey(position placement.Position) identity.PublicKey {
	switch found, exists := s.findRow(position); {
	case !exists:
		return identity.PublicKey{}
	case found.member != nil:
		return found.member.Certificate.PublicKey
	default:
		return s.base.GetPublicKey(found.slot)
	}
}

// cursor is a boundary between the records of a Snapshot: slot of the base and addedIndex are the first ones after it.
type cursor struct{ slot, addedIndex int }

func (s Snapshot) findCursor(position placement.Position) (found cursor) {
	found.slot, _ = s.base.GetIndex().FindSlot(position)
	found.addedIndex, _ = SearchMembers(s.added, position)
	return found
}

func (s Snapshot) getEnd() cursor { return cursor{s.base.Len(), len(s.added)} }

// yieldRows yields the rows from start to end, which precedes start if step is -1 and not 1. It returns false if yield does.
func (s Snapshot) yieldRows(start, end cursor, step int, yield func(row) bool) bool {
	for offset := min(step, 0); start != end; {
		slot, addedIndex := start.slot+offset, start.addedIndex+offset
		isAddedNext := start.slot == end.slot ||
			start.addedIndex != end.addedIndex && s.added[addedIndex].Certificate.Position.Compare(s.base.GetIndex().GetPosition(slot)) == -step
		if isAddedNext {
			if start.addedIndex += step; !yield(row{member: s.added[addedIndex]}) {
				return false
			}
			continue
		}
		start.slot += step
		if next, exists := s.getBaseRow(slot); exists && !yield(next) {
			return false
		}
	}
	return true
}

// WalkSummaries yields those of the records from start on, in ascending order of position.
func (s Snapshot) WalkSummaries(start placement.Position) iter.Seq[identity.Summary] {
	return func(yield func(identity.Summary) bool) {
		s.yieldRows(s.findCursor(start), s.getEnd(), 1, func(next row) bool { return yield(s.getSummary(next)) })
	}
}

// WalkMembers yields the records of WalkSummaries. Each of the base takes about a microsecond to decode, unless it is in use.
func (s Snapshot) WalkMembers(start placement.Position) iter.Seq[*identity.Member] {
	return func(yield func(*identity.Member) bool) {
		s.yieldRows(s.findCursor(start), s.getEnd(), 1, func(next row) bool { return yield(s.getMember(next)) })
	}
}

// WalkPresentCopies yields the present ones of WalkMembers, and decodes no other. The caller must not compare them by address:
// those of the base are not interned, so that a walk of a large table leaves nothing in memory.
func (s Snapshot) WalkPresentCopies(start placement.Position) iter.Seq[*identity.Member] {
	return func(yield func(*identity.Member) bool) {
		s.yieldRows(s.findCursor(start), s.getEnd(), 1, func(next row) bool {
			if !s.getSummary(next).IsPresent() {
				return true
			} else if next.member != nil {
				return yield(next.member)
			}
			return yield(decodeMember(s.base.Base, next.slot))
		})
	}
}

// WalkSuccessors is WalkSummaries, and then yields those before start.
func (s Snapshot) WalkSuccessors(start placement.Position) iter.Seq[identity.Summary] {
	return s.walkAround(start, cursor{}, s.getEnd(), 1)
}

// WalkPredecessors yields the summaries of WalkSuccessors in the opposite order.
func (s Snapshot) WalkPredecessors(start placement.Position) iter.Seq[identity.Summary] {
	return s.walkAround(start, s.getEnd(), cursor{}, -1)
}

func (s Snapshot) walkAround(position placement.Position, first, last cursor, step int) iter.Seq[identity.Summary] {
	return func(yield func(identity.Summary) bool) {
		start, yieldSummary := s.findCursor(position), func(next row) bool { return yield(s.getSummary(next)) }
		_ = s.yieldRows(start, last, step, yieldSummary) && s.yieldRows(first, start, step, yieldSummary)
	}
}

// WalkChanges yields each position at which s differs from previous, which HasSameBase, with its record in s or nil.
// It reads only the pages of the overlay that have changed, and the added records.
func (s Snapshot) WalkChanges(previous Snapshot) iter.Seq2[placement.Position, *identity.Member] {
	return func(yield func(placement.Position, *identity.Member) bool) {
		for slot := range s.replaced.WalkUnshared(previous.replaced) {
			if s.replaced.Get(slot) == previous.replaced.Get(slot) {
				continue
			}
			var member *identity.Member
			if changed, exists := s.getBaseRow(slot); exists {
				member = s.getMember(changed)
			}
			if !yield(s.base.GetIndex().GetPosition(slot), member) {
				return
			}
		}
		for added, earlier := s.added, previous.added; len(added)+len(earlier) > 0; {
			switch {
			case len(added) > 0 && len(earlier) > 0 && added[0] == earlier[0]:
				added, earlier = added[1:], earlier[1:]
			case len(added) == 0 || len(earlier) > 0 && ComparePositions(earlier[0], added[0]) < 0:
				if !yield(earlier[0].Position(), nil) {
					return
				}
				earlier = earlier[1:]
			default:
				if len(earlier) > 0 && earlier[0].Position() == added[0].Position() {
					earlier = earlier[1:]
				}
				if !yield(added[0].Position(), added[0]) {
					return
				}
				added = added[1:]
			}
		}
	}
}

// WalkAddedPositions yields the positions that s has and its base lacks.
func (s Snapshot) WalkAddedPositions() iter.Seq[placement.Position] {
	return func(yield func(placement.Position) bool) {
		for _, member := range s.added {
			if !yield(member.Position()) {
				return
			}
		}
	}
}

// snapshotEditor has the records of a Table. It copies only what a Snapshot shares.
type snapshotEditor struct {
	base     *internedBase
	replaced pagedarray.Editor[*identity.Member]
	added    []*identity.Member
	// isAddedShared reports that a Snapshot has added.
	isAddedShared bool
}

// peek returns a snapshot that is valid until the next change.
func (e *snapshotEditor) peek() Snapshot { return Snapshot{e.base, e.replaced.Peek(), e.added} }

func (e *snapshotEditor) freeze() Snapshot {
	e.isAddedShared = true
	return Snapshot{e.base, e.replaced.Freeze(), e.added}
}

// setMember makes member the record at position. nil removes the one that is there.
func (e *snapshotEditor) setMember(position placement.Position, member *identity.Member) {
	if slot, found := e.base.GetIndex().FindSlot(position); found && member == nil {
		e.replaced.Set(slot, removedRecord)
		return
	} else if found {
		e.replaced.Set(slot, member)
		return
	}
	if e.isAddedShared {
		e.added, e.isAddedShared = slices.Clone(e.added), false
	}
	switch index, found := SearchMembers(e.added, position); {
	case member == nil:
		e.added = slices.Delete(e.added, index, index+1)
	case found:
		e.added[index] = member
	default:
		e.added = slices.Insert(e.added, index, member)
	}
}
