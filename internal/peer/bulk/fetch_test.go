package bulk

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

func TestSmallSharesArriveWholeOnlyOnAFastLink(t *testing.T) {
	const jobCount, partCount = 20, 4
	for _, testCase := range []struct {
		name                string
		roundTrip           time.Duration
		bytesPerSecond      int
		expectedStagedCount int
	}{
		{"fast", time.Millisecond, 100 * testLinkRate, 1},
		{"slow", time.Millisecond, 8 * testPartSize, jobCount},
		{"distant", testRoundTrip, 100 * testLinkRate, jobCount},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			f, stagedCount := newFixture(t, 1, repeatSize(partCount*testPartSize, jobCount)...), 0
			f.network.Conditions.Delay, f.downlink.bytesPerSecond = testCase.roundTrip/2, testCase.bytesPerSecond
			f.sources[0].forge = func(_ wire.Method, reply transport.Message) transport.Message {
				if wire.Status(reply.Kind) == wire.StatusTooLarge {
					stagedCount++
				}
				return reply
			}
			for entries := f.entries; len(entries) > 0; entries = entries[1:] {
				f.entries = entries[:1]
				f.requireComplete(1, time.Second)
			}
			if stagedCount != testCase.expectedStagedCount {
				t.Errorf("%d of %d shares were staged, expected %d", stagedCount, jobCount, testCase.expectedStagedCount)
			}
		})
	}
}
