package voting

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

func createEvictions(count int, returned ...placement.Position) NearbyEvictions {
	nearby := NearbyEvictions{Returned: returned}
	for index := range count {
		nearby.Evicted = append(nearby.Evicted, Tenure{Position: placement.Position{100, byte(index >> 8), byte(index)}})
	}
	return nearby
}

// evaluateTruncated evaluates a suspect group whose asker has a checkpoint of the first coveredCount evictions.
func evaluateTruncated(own, peer NearbyEvictions, coveredCount int) Outcome {
	survey := Survey{Keys: record.FullRange, IsNearbyCovered: true, FindPresence: func(Tenure) Presence { return PresenceEvicted }}
	survey.Checkpoints.Own = cellreport.CoverageList{{Keys: record.FullRange, Evicted: createEvictions(coveredCount).Evicted}}
	survey.Checkpoints.GetIncarnation = func(placement.Position) uint64 { return 0 }
	for index := range byte(quorum.GroupSize) {
		survey.Group = append(survey.Group, placement.Position{index})
		survey.Sources = append(survey.Sources, Source{placement.Position{index}, Report{Nearby: TruncateEvictions(peer)}})
	}
	survey.Sources[0].Report.Nearby = own
	survey.RestoreEvictions(func() NearbyEvictions { return own })
	return survey.Evaluate().Outcome
}

func TestTruncatedEvictionsHideNoHolder(t *testing.T) {
	reevicted := createEvictions(300)
	reevicted.Evicted[299].Incarnation++
	for _, testCase := range []struct {
		name                   string
		ownCount, coveredCount int
		peer                   NearbyEvictions
		expected               Outcome
	}{
		{"all covered at the limit", 256, 256, createEvictions(256), OutcomeComplete},
		{"all covered above the limit", 300, 300, createEvictions(300), OutcomeComplete},
		{"only the asker exceeds the limit", 300, 300, createEvictions(255), OutcomeComplete},
		{"omitted eviction is not covered", 257, 256, createEvictions(257), OutcomeIncomplete},
		{"omitted eviction is unknown", 256, 256, createEvictions(257), OutcomeIncomplete},
		{"omitted incarnation is unknown", 300, 300, reevicted, OutcomeIncomplete},
		{"omitted returner is unknown", 300, 300, createEvictions(300, placement.Position{200}), OutcomeIncomplete},
		{"listed returner is silent", 300, 300, createEvictions(300, placement.Position{50}), OutcomeIncomplete},
		{"listed returner is a source", 300, 300, createEvictions(300, placement.Position{1}), OutcomeComplete},
	} {
		actual := evaluateTruncated(createEvictions(testCase.ownCount), testCase.peer, testCase.coveredCount)
		if actual != testCase.expected {
			t.Errorf("%s: the outcome is %d, expected %d", testCase.name, actual, testCase.expected)
		}
	}
}

func TestEvictionsAreTruncatedOnlyAtTheLimit(t *testing.T) {
	if short := createEvictions(MaxFormerHolderCount - 1); !reflect.DeepEqual(TruncateEvictions(short), short) {
		t.Errorf("TruncateEvictions changed a list of %d elements", len(short.Evicted))
	}
	truncated := TruncateEvictions(createEvictions(1000))
	if actual := len(truncated.Evicted) + len(truncated.Returned); actual != MaxFormerHolderCount {
		t.Errorf("the truncated list has %d elements, expected %d", actual, MaxFormerHolderCount)
	}
}

// The asker knows and covers every eviction that its peers know, and one more.
func TestKnownBugTruncatedSubsetBlocksCompletion(t *testing.T) {
	var symptom error
	if actual := evaluateTruncated(createEvictions(301), createEvictions(300), 301); actual != OutcomeComplete {
		symptom = fmt.Errorf("the outcome is %d, expected %d", actual, OutcomeComplete)
	}
	knownbug.Expect(t, "truncated-eviction-subset", symptom)
}
