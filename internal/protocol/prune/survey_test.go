package prune

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

func TestInventoryWaitsForTheSixthHolder(t *testing.T) {
	n := startTestNetwork(t, 1, quorum.GroupSize+1, 1)
	full, distant := n.nodes[0], n.nodes[1]
	n.addCellSurplus(5, full)
	full.fillQuota()
	distant.intercept = func(request transport.Message) (transport.Message, bool) {
		if method := wire.Method(request.Kind); method == wire.MethodQueryProver || method == wire.MethodChallenge {
			sched.Sleep(distant.Runtime, 10*roundTrip)
		}
		return transport.Message{}, false
	}
	n.startPruning()
	n.waitForSurplus(0, 10*time.Second)
}
