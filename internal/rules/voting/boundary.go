package voting

import "github.com/fenwick-commons/fenwick/internal/core/record"

// SplitByHistory divides cell at the bounds of PartialHistory, and returns nil if that has no bound inside cell.
// A departure merges cells, and a history accounts for an evicted holder only in a comparison whose keys it covers.
func SplitByHistory(r *Report, cell record.Range) []record.Range {
	return splitRange(cell, r.PartialHistory)
}

// SplitByCopies is SplitByHistory for the keys that the node has copied during its join, and has not completed yet.
func (l *Ledger) SplitByCopies(cell record.Range) []record.Range {
	return splitRange(cell, l.copies.keys)
}

// splitRange returns the parts of cell inside keys and then those outside, or nil if there is only one part.
func splitRange(cell record.Range, keys record.RangeSet) []record.Range {
	whole := record.RangeSet{cell}
	if parts := append([]record.Range(whole.Intersect(keys)), whole.Subtract(keys)...); len(parts) > 1 {
		return parts
	}
	return nil
}
