package cellreport

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// Coverage is the statement of a checkpoint: its key list has every record in Keys that was saved
// before a member of Evicted left the group.
type Coverage struct {
	_       struct{} `cbor:",toarray"`
	Keys    record.Range
	Evicted []Tenure
}

// CoverageList has the statements of one member's checkpoints.
type CoverageList []Coverage

// ListKeys returns the keys in which l covers tenure, or a later incarnation of its member.
func (l CoverageList) ListKeys(tenure Tenure) (keys record.RangeSet) {
	isCovering := func(covered Tenure) bool {
		return covered.Position == tenure.Position && covered.Incarnation >= tenure.Incarnation
	}
	for _, coverage := range l {
		if coverage.Keys.IsValid() && slices.ContainsFunc(coverage.Evicted, isCovering) {
			keys = keys.Add(coverage.Keys)
		}
	}
	return keys
}
