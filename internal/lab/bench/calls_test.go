package bench

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
)

func TestCallRatesAreDifferencesInDescendingOrder(t *testing.T) {
	before := []api.Status{{PeerCallCounts: map[string]int64{"ping": 10, "read": 5}}}
	after := []api.Status{{PeerCallCounts: map[string]int64{"ping": 14, "read": 5}}, {PeerCallCounts: map[string]int64{"ping": 2, "write": 12}}}
	const expected = "all 4.5, write 3.0, ping 1.5"
	if actual := computeCallRates(before, after, 2, 2*time.Second).String(); actual != expected {
		t.Errorf("the rates are %q, expected %q", actual, expected)
	}
}
