package voting

import "github.com/fenwick-commons/fenwick/internal/record"

// SplitByHistory divides cell at the bounds of PartialHistory, and returns nil if that has no bound inside cell.
// A departure merges cells, and a history accounts for an evicted holder only in a comparison whose keys it covers.
func (r *Report) SplitByHistory(cell record.Range) []record.Range {
	whole := record.RangeSet{cell}
	if parts := append([]record.Range(whole.Intersect(r.PartialHistory)), whole.Subtract(r.PartialHistory)...); len(parts) > 1 {
		return parts
	}
	return nil
}
