package sim

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

// pauseBriefly pauses m for longer than the time between two polls, but not until its eviction.
func (f *guardFixture) pauseBriefly(m *member) {
	incarnation, resume := m.getIncarnation(), f.pauseNode(m)
	f.sleep(f.networkFile.DepartureTimeout() * 3 / 4)
	resume()
	f.sleep(settleDuration)
	f.require(m.getIncarnation() == incarnation, "%v was evicted during its pause", m)
}

func TestPauseEndsNoDeferral(t *testing.T) {
	t.Parallel()
	runDeferralTest(t, "one holder", func(f *guardFixture, _, successor *member) {
		f.pauseBriefly(f.nearest[0])
		f.requireDeferral(successor, true)
	})
}

func TestSilentHolderIsReplaced(t *testing.T) {
	t.Parallel()
	runDeferralTest(t, "at its eviction", func(f *guardFixture, _, successor *member) {
		silent := f.nearest[0]
		f.pauseNode(silent)
		isEvicted := func() bool { return f.getKnownState(successor, silent) == identity.StateDeparted }
		f.require(f.waitUntil(2*f.networkFile.DepartureTimeout(), 100*time.Millisecond, isEvicted), "%v has not been evicted", silent)
		f.sleep(2 * time.Second)
		f.requireDeferral(successor, false)
	})
	runDeferralTest(t, "without an eviction", func(f *guardFixture, _, successor *member) {
		silent := f.nearest[0]
		f.dropAllRequests(wire.MethodEvict)
		f.pauseNode(silent)
		f.sleep(f.networkFile.DepartureTimeout() + 2*f.networkFile.LeaseDuration() + 2*time.Second)
		f.require(f.getKnownState(successor, silent) == identity.StateActive, "%v has been evicted", silent)
		f.requireDeferral(successor, false)
	})
	runDeferralTest(t, "silent only to the successor", func(f *guardFixture, _, successor *member) {
		f.dropRequests(wire.MethodSummarize, func(sender, receiver *member) bool { return sender == successor && receiver == f.nearest[0] })
		f.require(f.waitUntil(10*time.Minute, time.Second, func() bool { return successor.disk.keys[f.saved.Key] }),
			"%v has not copied a cell of which one holder never answers", successor)
	})
}

func TestProvisionalCopyStopsWithTheSilence(t *testing.T) {
	t.Parallel()
	runDeferralTest(t, "3 paused holders", func(f *guardFixture, _, successor *member) {
		var resumes []func()
		var polled record.Range
		hasStartedCopy := false
		f.addFilter(wire.MethodSummarize, func(packet *simnet.Packet, sender, receiver *member) {
			request, err := wire.Decode[wire.Summarize](packet.Message)
			if err != nil || packet.Request != nil || sender != successor || receiver != f.nearest[3] {
				return
			}
			for _, query := range request.Queries {
				if query.RemainingDelay > 0 && query.Range.Contains(f.saved.Key) {
					polled = query.Range
				} else if query.Range.First == polled.First && query.Range.Last.Compare(polled.Last) < 0 { // It is the first part of that cell.
					hasStartedCopy = true
				}
			}
		})
		for _, holder := range f.nearest[:3] {
			resumes = append(resumes, f.pauseNode(holder))
		}
		f.require(f.waitUntil(f.networkFile.DepartureTimeout()*3/4, time.Millisecond, func() bool { return hasStartedCopy }), "%v has started no copy", successor)
		for _, resume := range resumes {
			resume()
		}
		f.sleep(2 * f.networkFile.LeaseDuration())
		f.require(successor.isDeferring(f.saved.Key), "%v has ended its deferral, although every holder has answered after the first part", successor)
	})
}
