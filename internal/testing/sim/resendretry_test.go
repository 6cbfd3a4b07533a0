package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestWriteIsRetriedAfterAWholeCopy(t *testing.T) {
	t.Parallel()
	for name, isLost := range map[string]bool{"3 lost replies": true, "3 busy members and a copy of 6s": false} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			item, replyCounts, wholeCopyCount := f.createLargeRecord().Record, map[*member]int{}, 0
			f.addFilter(wire.MethodWrite, func(packet *simnet.Packet, sender, _ *member) {
				if packet.Request == nil {
					if len(packet.Message.Body) > 0 {
						if wholeCopyCount++; !isLost {
							packet.Delay += 6 * time.Second
						}
					}
					return
				}
				switch replyCounts[sender]++; {
				case replyCounts[sender] > 1:
				case sender == f.nearest[0]:
					packet.Message = wire.StatusIncomplete.NewReply()
				case slices.Contains(f.nearest[1:4], sender):
					packet.Message, packet.IsDropped = wire.StatusBusy.NewReply(), isLost
				}
			})
			elapsed, err := f.measureWrite(f.getFarthest(), item)
			f.require(err == nil && wholeCopyCount == 1, "WriteRecord returned %v after %v and %d whole copies, expected success after 1", err, elapsed, wholeCopyCount)
			f.require(isLost || elapsed >= 6*time.Second, "the write ended after %v, expected no retry during the whole copy", elapsed)
		})
	}
}
