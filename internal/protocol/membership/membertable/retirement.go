package membertable

import (
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/rules/retirement"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// RetirementMark is what a table saves of its snapshot, because it lacks the tombstones even if the statement is lost.
type RetirementMark struct {
	_     struct{} `cbor:",toarray"`
	Floor uint64
	// Marker stands for the retired tenures. It is zero until there can be any.
	Marker voting.Tenure
}

// RetirementState is the immutable part of a table that comes from statements.
type RetirementState struct {
	Mark RetirementMark
	// Snapshot is that of Mark, or zero while the node lacks its statement.
	Snapshot retirement.Snapshot
	// LostKeys is where the authority has accepted the loss of the retired tenures.
	LostKeys record.RangeSet
}

// ApplyStatements returns the state with set. It never returns to a lower floor.
func (r RetirementState) ApplyStatements(set *identity.StatementSet, generation identity.Generation) *RetirementState {
	if snapshot := retirement.SelectSnapshot(set, generation); snapshot.Floor >= r.Mark.Floor {
		r.Snapshot, r.Mark.Floor = *snapshot, snapshot.Floor
		if snapshot.Previous.Floor != 0 {
			r.Mark.Marker = snapshot.Previous.Marker
		}
	}
	r.LostKeys = retirement.FindAcceptedLoss(set, r.Mark.Marker)
	return &r
}

// IsForgotten reports whether tenure is retired, and the table has no record of its member.
func (t *Table) IsForgotten(tenure voting.Tenure) bool {
	_, isKnown := t.records.peek().findRow(tenure.Position)
	return !isKnown && t.Retirement.Snapshot.Retires(tenure)
}

// ResolveTenure returns the latest known incarnation of the member of tenure, or the marker if it is retired.
func (t *Table) ResolveTenure(tenure voting.Tenure) voting.Tenure {
	if t.IsForgotten(tenure) {
		return t.Retirement.Mark.Marker
	}
	if known := t.FindMember(tenure.Position); known != nil {
		tenure.Incarnation = max(tenure.Incarnation, known.Incarnation)
	}
	return tenure
}

// IsLossAccepted reports whether tenure is retired, or the marker, and the authority has accepted that loss in keys.
func (t *Table) IsLossAccepted(tenure voting.Tenure, keys record.Range) bool {
	return t.Retirement.LostKeys.Covers(keys) && t.ResolveTenure(tenure) == t.Retirement.Mark.Marker
}

// Export returns the input of the next membership snapshot.
func (t *Table) Export() *retirement.Table {
	exported := &retirement.Table{Generation: t.Generation, Latest: &t.Retirement.Snapshot}
	for member := range t.records.peek().WalkSummaries(placement.Position{}) {
		if member.IsPresent() {
			exported.Present = append(exported.Present, ToTenure(member))
		} else if member.State != identity.StateRevoked {
			storedAt, _ := t.FindStoredAt(member.Position)
			exported.Tombstones = append(exported.Tombstones, retirement.Tombstone{Tenure: ToTenure(member), StoredAt: storedAt})
		}
	}
	return exported
}

// ToTenure is GetTenure for a summary.
func ToTenure(member identity.Summary) voting.Tenure {
	return voting.Tenure{Position: member.Position, Incarnation: member.Incarnation}
}

// IsRetiredTombstone reports whether RemoveRetiredTombstones removes member.
func (r *RetirementState) IsRetiredTombstone(member identity.Summary, self placement.Position) bool {
	return !member.IsPresent() && member.Position != self && r.Snapshot.Retires(ToTenure(member))
}

// RemoveRetiredTombstones keeps that of self, and returns the number of the others.
func (t *Table) RemoveRetiredTombstones(self placement.Position) (count int) {
	for member := range t.TakeSnapshot().WalkSummaries(placement.Position{}) {
		if t.Retirement.IsRetiredTombstone(member, self) {
			t.RemoveMember(member.Position)
			count++
		}
	}
	return count
}
