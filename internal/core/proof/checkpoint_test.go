package proof

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

func TestSelectLatest(t *testing.T) {
	build := func(notary byte, startedAt, entryCount int64) NotaryCheckpoint {
		return NotaryCheckpoint{Log: NetworkLogID{Notary: identity.PublicKey{notary}, StartedAt: startedAt}, EntryCount: entryCount}
	}
	own := []NotaryCheckpoint{build(2, 5, 5), build(3, 5, 5)}
	var others []NotaryCheckpoint
	for notary := range byte(MaxCheckpointCount) {
		others = append(others, build(10+notary, 1, 1))
	}
	for name, testCase := range map[string]struct{ offered, expected []NotaryCheckpoint }{
		"none":          {nil, own},
		"earlier":       {[]NotaryCheckpoint{build(2, 4, 9), build(3, 5, 4)}, own},
		"later":         {[]NotaryCheckpoint{build(1, 1, 1), build(3, 6, 1)}, []NotaryCheckpoint{build(1, 1, 1), own[0], build(3, 6, 1)}},
		"not ascending": {[]NotaryCheckpoint{build(3, 6, 1), build(1, 1, 1)}, own},
		"too many":      {others, own},
	} {
		if actual := SelectLatest(own, testCase.offered); !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: SelectLatest() = %v, expected %v", name, actual, testCase.expected)
		}
	}
}
