package comparison

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

func TestFullCellIsListedOnlyAfterAChangeAndAnInterval(t *testing.T) {
	listing := cellListing{nextAt: 10, fingerprints: []wire.Fingerprint{{1}}, missingSize: 100}
	for _, testCase := range []struct {
		now         sched.Instant
		fingerprint wire.Fingerprint
		freeBytes   uint32
		expected    bool
	}{
		{10, wire.Fingerprint{1}, 99, false},
		{10, wire.Fingerprint{2}, 99, true},
		{10, wire.Fingerprint{1}, 100, true},
		{9, wire.Fingerprint{2}, 100, false},
	} {
		if actual := listing.isDue(testCase.now, testCase.fingerprint, func(size uint32) bool { return size <= testCase.freeBytes }); actual != testCase.expected {
			t.Errorf("isDue = %t for %+v", actual, testCase)
		}
	}
}
