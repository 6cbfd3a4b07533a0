package sim

import (
	"slices"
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

// The first holder is slow, the second denies the record and relays the miss of a third, and then the first announces the size.
// See journal/bugs/relayed-miss-crashes-a-download.md.
func TestDownloadAfterRelayedMiss(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "slow first holder", guardMemberCount, func(f *guardFixture) {
		entry, tracked := f.startRelayingEntry(), f.saveLargeRecord()
		f.useDistantLinks()
		var asked []*member
		firstPartCount, relayCount := f.countRequestsFrom(entry, wire.MethodReadFirstPart), 0
		f.addFilter(wire.MethodRead, func(packet *simnet.Packet, sender, receiver *member) {
			switch {
			case packet.Request == nil:
				asked = append(asked, receiver)
			case sender == asked[0]:
				packet.Delay = 800 * time.Millisecond
			case sender == asked[1]:
				packet.Message = wire.StatusAbsent.NewReply()
			default:
				packet.Delay = 2 * time.Second
			}
		})
		f.addFilter(wire.MethodCollectMisses, func(packet *simnet.Packet, _, _ *member) {
			if packet.Request == nil {
				return
			}
			request, err := wire.Decode[wire.CollectMisses](packet.Request.Message)
			f.require(err == nil, "request is malformed: %v", err)
			index := slices.IndexFunc(f.nearest[:groupSize], func(holder *member) bool { return !slices.Contains(asked, holder) })
			misses := []wire.SignedMiss{f.signMiss(f.nearest[index], &request.Query, wire.StatusAbsent)}
			packet.Message, relayCount = wire.Encode(wire.StatusOK, &misses), relayCount+1
		})
		f.requireDownload(tracked)
		f.require(*firstPartCount > 0 && relayCount == 1, "%d requests for first parts and %d to a relay, expected some and 1", *firstPartCount, relayCount)
	})
}
