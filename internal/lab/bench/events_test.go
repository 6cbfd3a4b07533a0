package bench

import (
	"maps"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
)

func TestEventCostIsNetOfIdleRates(t *testing.T) {
	before := []api.Status{{PeerCallCounts: map[string]int64{"heartbeat": 10, "read": 3}, HandshakeCount: 2}}
	idle := newResourceCost(nil, []api.Status{{PeerCallCounts: map[string]int64{"heartbeat": 10}}}, 1, 2*time.Second)
	after := []api.Status{
		{PeerCallCounts: map[string]int64{"heartbeat": 31, "read": 3}, HandshakeCount: 5},
		{PeerCallCounts: map[string]int64{"gossip": 7}, HandshakeCount: 3},
	}
	actual := map[string]float64{}
	newResourceCost(before, after, 5, 4*time.Second).addExcess(actual, idle)
	expected := map[string]float64{"cpu_seconds": 3, "calls": 8, "heartbeat_calls": 1, "gossip_calls": 7, "handshakes": 3}
	if !maps.Equal(actual, expected) {
		t.Errorf("the excess is %v, expected %v", actual, expected)
	}
}
