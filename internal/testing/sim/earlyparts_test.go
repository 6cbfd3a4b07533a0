package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// A queue makes near holders seem distant. See journal/bugs/k72-wide-churn.md.
func TestCongestedReadRequestsNoFirstParts(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "queue of 300 ms", guardMemberCount, func(f *guardFixture) {
		tracked, requestCount := f.saveLargeRecord(), 0
		f.network.Conditions.Delay = 150 * time.Millisecond
		f.sleep(20 * time.Second)
		f.addFilter(wire.MethodReadFirstPart, func(*simnet.Packet, *member, *member) { requestCount++ })
		f.requireDownload(tracked)
		f.require(requestCount == 0, "%d packets of requests for first parts, expected 0", requestCount)
	})
}
