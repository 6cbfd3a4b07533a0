package bulk

import (
	"fmt"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestQueueThatProbesOvertakeCausesFewRepeats(t *testing.T) {
	const sourceCount, bytesPerSecond = 7, 2 * testPartSize
	for _, jobCount := range []int{1, 25, 200} {
		t.Run(fmt.Sprint(jobCount, " jobs"), func(t *testing.T) {
			f := newFixture(t, sourceCount, repeatSize(testPartSize-100, 200)...)
			for _, holder := range f.sources {
				holder.uplink.bytesPerSecond = bytesPerSecond
			}
			f.network.Intercept = func(packet *simnet.Packet) {
				if len(packet.Message.Body) > 0 {
					f.applyLinks(packet)
				}
			}
			f.requireComplete(jobCount, f.computeTransferTime(sourceCount*bytesPerSecond, 0.5))
			if f.scheduler.RunFor(requestTimeout); f.receivedBytes > record.SumSizes(f.entries)*11/10 {
				t.Errorf("%d bytes have arrived for %d bytes of records, expected at most 10%% more", f.receivedBytes, record.SumSizes(f.entries))
			}
		})
	}
}
