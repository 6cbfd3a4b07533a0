package voting

import "github.com/fenwick-commons/fenwick/internal/core/placement"

// AddUnanswered corrects v for members that had not answered since a recovery of the network when the comparison began.
// The lost tables alone said where those were holders, so each may have the last copy of a record in any cell.
func (v *Verdict) AddUnanswered(unanswered []placement.Position) {
	for _, position := range unanswered {
		v.Outcome, v.Evicted = min(v.Outcome, OutcomeIncomplete), append(v.Evicted, Tenure{Position: position})
	}
}
