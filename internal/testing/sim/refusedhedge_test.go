package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// The disks of the group are slow, so the write gets hedges. Every forwarder but one refuses it at once.
func TestRefusedHedgeDoesNotAbandonARunningForwarder(t *testing.T) {
	t.Parallel()
	for name, isFirstAttemptRefused := range map[string]bool{"a hedge is refused": false, "the first attempt is refused too": true} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			entry, _ := f.prepareForwarding()
			for _, m := range f.getGroup() {
				m.disk.syncLatency = 2 * time.Second
			}
			var forwarders []*member
			runningIndex := 0
			if isFirstAttemptRefused {
				runningIndex = 1
			}
			f.addFilter(wire.MethodWrite, func(packet *simnet.Packet, sender, receiver *member) {
				if sender == entry && packet.Request == nil {
					if forwarders = append(forwarders, receiver); len(forwarders)-1 != runningIndex {
						packet.Message.Header = nil // The handler fails at once.
					}
				} else if receiver == entry && packet.Request != nil && len(packet.Request.Message.Header) == 0 {
					packet.Message = wire.StatusNoCredit.NewReply()
				}
			})
			counts := f.countForwardedWrites(entry)
			f.measureWriteBurst(entry, 1, 1000)
			f.require(len(forwarders) > runningIndex+1, "the entry node sent %d writes, expected a hedge", len(forwarders))
			f.require(len(counts) == len(forwarders), "%d writes went to %d members, expected one for each", len(forwarders), len(counts))
		})
	}
}
