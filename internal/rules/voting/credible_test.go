package voting

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// Of the sources without a record, up to 2 have missed its write and report every later entrant, and up to 2 are entrants that report anything.
func TestSourcesWithoutARecordAreNoCredibleQuorum(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 2000 {
		missedCount, liarCount := random.IntN(quorum.MaxMissing+1), random.IntN(quorum.MaxMissing+1)
		var complete []*Source
		for index := range missedCount + liarCount {
			source := &Source{Position: placement.Position{byte(index)}}
			for other := range missedCount + liarCount {
				if index < missedCount && other >= missedCount || random.IntN(4) == 0 {
					source.Report.Entrants = append(source.Report.Entrants, placement.Position{byte(other)})
				}
			}
			complete = slices.Insert(complete, random.IntN(index+1), source)
		}
		if hasCredibleQuorum(complete) {
			t.Fatalf("hasCredibleQuorum = true with missedCount = %d and liarCount = %d, expected false", missedCount, liarCount)
		}
	}
}

func TestFurtherSourceKeepsACredibleQuorum(t *testing.T) {
	sources := []*Source{{Position: placement.Position{1}}, {Position: placement.Position{2}}, {Position: placement.Position{3}}}
	full := &Source{Report: Report{Entrants: []placement.Position{{1}, {2}, {3}}}}
	for index := range len(sources) + 1 {
		if !hasCredibleQuorum(slices.Insert(slices.Clone(sources), index, full)) {
			t.Errorf("hasCredibleQuorum = false with the reporter at index %d, expected true", index)
		}
	}
}
