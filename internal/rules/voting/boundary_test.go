package voting

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

func TestSplitByHistoryKeepsEveryKey(t *testing.T) {
	cell := record.Span(record.Key{2}, record.Key{6})
	for name, testCase := range map[string]struct {
		history       record.RangeSet
		expectedCount int
	}{
		"none":       {nil, 0},
		"outside":    {record.RangeSet{record.Span(record.Key{7})}, 0},
		"whole cell": {record.RangeSet{record.FullRange}, 0},
		"first keys": {record.RangeSet{record.Span(record.Key{1}, record.Key{3})}, 2},
		"inner keys": {record.RangeSet{record.Span(record.Key{3}, record.Key{4})}, 3},
	} {
		parts := SplitByHistory(&Report{PartialHistory: testCase.history}, cell)
		if len(parts) != testCase.expectedCount || parts != nil && !slices.Equal(record.RangeSet(nil).Add(parts...), record.RangeSet{cell}) {
			t.Errorf("%s: the parts are %v, expected %d whose union is %v", name, parts, testCase.expectedCount, cell)
		}
	}
}
