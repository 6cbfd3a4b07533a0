package voting

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/cellreport"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

func TestHistoryDoesNotAccountForAMarker(t *testing.T) {
	evicted, marker := Tenure{Position: placement.Position{1}, Incarnation: 1}, cellreport.NewMarker([32]byte{2})
	source := Source{Report: Report{HasHistory: true, Nearby: NearbyEvictions{Evicted: []Tenure{evicted, marker}}}}
	if !source.accountsFor(evicted) || source.accountsFor(marker) {
		t.Errorf("a history accounts for an eviction: %t, and for a marker: %t, expected true and false",
			source.accountsFor(evicted), source.accountsFor(marker))
	}
}
