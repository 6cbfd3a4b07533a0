package membership

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/rules/retirement"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// This file applies the rules of package retirement to the table and the view.

var errRetired = errors.New("a membership snapshot has retired this incarnation")

// retirementMark is what a table saves of its snapshot, because it lacks the tombstones even if the statement is lost.
type retirementMark struct {
	_     struct{} `cbor:",toarray"`
	Floor uint64
	// Marker stands for the retired tenures. It is zero until there can be any.
	Marker voting.Tenure
}

// retirementState is the immutable part of a table that comes from statements.
type retirementState struct {
	mark retirementMark
	// snapshot is that of mark, or zero while the node lacks its statement.
	snapshot retirement.Snapshot
	// lostKeys is where the authority has accepted the loss of the retired tenures.
	lostKeys record.RangeSet
}

// applyStatements returns the state with set. It never returns to a lower floor.
func (r retirementState) applyStatements(set *identity.StatementSet, generation identity.Generation) *retirementState {
	if snapshot := retirement.SelectSnapshot(set, generation); snapshot.Floor >= r.mark.Floor {
		r.snapshot, r.mark.Floor = *snapshot, snapshot.Floor
		if snapshot.Previous.Floor != 0 {
			r.mark.Marker = snapshot.Previous.Marker
		}
	}
	r.lostKeys = retirement.FindAcceptedLoss(set, r.mark.Marker)
	return &r
}

// finishRecovery stops the wait for answers once their tombstones can be retired. No checkpoint covers the marker
// unless every member had answered. The caller holds mutex.
func (s *Service) finishRecovery() {
	if s.table.retirement.mark.Marker.IsMarker() {
		s.recovery.unanswered = nil
	}
}

// isForgotten reports whether tenure is retired, and the table has no record of its member.
func (t *table) isForgotten(tenure voting.Tenure) bool {
	return t.entries[tenure.Position] == nil && t.retirement.snapshot.Retires(tenure)
}

// resolveTenure is Service.ResolveTenure.
func (t *table) resolveTenure(tenure voting.Tenure) voting.Tenure {
	if t.isForgotten(tenure) {
		return t.retirement.mark.Marker
	}
	if known := t.findMember(tenure.Position); known != nil {
		tenure.Incarnation = max(tenure.Incarnation, known.Incarnation)
	}
	return tenure
}

// isLossAccepted reports whether tenure is retired, or the marker, and the authority has accepted that loss in keys.
func (t *table) isLossAccepted(tenure voting.Tenure, keys record.Range) bool {
	return t.retirement.lostKeys.Covers(keys) && t.resolveTenure(tenure) == t.retirement.mark.Marker
}

// ResolveTenure returns what a checkpoint must cover for tenure: the latest known incarnation of its member, or the marker if it is retired.
func (s *Service) ResolveTenure(tenure voting.Tenure) voting.Tenure {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.table.resolveTenure(tenure)
}

// checkNotRetired refuses a retired record, unless it supersedes that of a present member. known is the table's record, or nil.
func (v *View) checkNotRetired(member, known *identity.Member) error {
	if (known == nil || !known.IsPresent()) && v.GetSnapshot().Retires(getTenure(member)) {
		return fmt.Errorf("%w: position %s, incarnation %d", errRetired, member.Position(), member.Incarnation)
	}
	return nil
}

// GetSnapshot returns the membership snapshot that the node has applied, or a zero one.
func (v *View) GetSnapshot() *retirement.Snapshot { return &v.retirement.snapshot }

// GetLostKeys returns the keys in which the authority has accepted the loss of the retired members.
func (v *View) GetLostKeys() record.RangeSet { return v.retirement.lostKeys }

// addMarker returns evicted, which is ascending by position, with the marker of the retired tenures, if there can be any.
func (v *View) addMarker(evicted []voting.Tenure) []voting.Tenure {
	marker := v.retirement.mark.Marker
	if !marker.IsMarker() {
		return evicted
	}
	index, _ := slices.BinarySearchFunc(evicted, marker, func(a, b voting.Tenure) int { return a.Position.Compare(b.Position) })
	return slices.Insert(evicted, index, marker)
}

// HasDepartures reports whether a checkpoint can have anything to cover.
func (v *View) HasDepartures() bool { return len(v.evicted) > 0 || v.GetSnapshot().Floor != 0 }

// ListMarkers returns the markers of the membership snapshot.
func (v *View) ListMarkers() (markers []voting.Tenure) {
	for _, listing := range []*retirement.Listing{&v.GetSnapshot().Previous, &v.GetSnapshot().Listing} {
		if listing.Floor != 0 {
			markers = append(markers, listing.Marker)
		}
	}
	return markers
}

// ListCoverableMarkers returns the markers that a checkpoint of cell may cover:
// that of the retired tenures, and that of the tenures which the next snapshot retires.
func (s *Standing) ListCoverableMarkers(cell record.Range) (markers []voting.Tenure) {
	snapshot := s.GetSnapshot()
	if snapshot.Floor == 0 {
		return nil
	}
	var holders []voting.Tenure
	for part := range s.Ring.SplitCells(record.RangeSet{cell}) {
		for _, member := range s.GetMembers(part.Group) {
			holders = append(holders, getTenure(member))
		}
	}
	for holder := range s.Ledger.WalkFormerHolders() {
		if holder.Keys.Overlaps(cell) {
			holders = append(holders, holder.Tenure)
		}
	}
	isCompared := s.Ledger.IsResolved(cell)
	if snapshot.Previous.MayCover(isCompared, holders) {
		markers = append(markers, snapshot.Previous.Marker)
	}
	if snapshot.MayCover(isCompared, holders) {
		markers = append(markers, snapshot.Marker)
	}
	return markers
}

// ExportTable returns the input of the next snapshot.
func (s *Service) ExportTable() *retirement.Table {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.table.export()
}

func (t *table) export() *retirement.Table {
	exported := &retirement.Table{Generation: t.generation, Latest: &t.retirement.snapshot}
	for _, member := range t.members {
		if member.IsPresent() {
			exported.Present = append(exported.Present, getTenure(member))
		} else if member.State != identity.StateRevoked {
			tombstone := retirement.Tombstone{Tenure: getTenure(member), StoredAt: t.entries[member.Position()].storedAt}
			exported.Tombstones = append(exported.Tombstones, tombstone)
		}
	}
	return exported
}

// MeasureBacklog returns the tombstones of the table, in constant time.
func (s *Service) MeasureBacklog() retirement.Backlog {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	since := s.table.retirement.snapshot.PreparedAt
	if s.table.firstDepartureAt.After(since) {
		since = s.table.firstDepartureAt
	}
	hourCount := float64(s.runtime.WallTime().Sub(since)) / float64(s.network.Scale(time.Hour))
	const maxHourCount = 1e6 // A time.Duration holds 2.5 million hours.
	return retirement.Backlog{Count: len(s.table.tombstoneByVersion), Age: time.Duration(min(hourCount, maxHourCount) * float64(time.Hour))}
}
