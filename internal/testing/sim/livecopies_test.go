package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/server/health"
	"github.com/fenwick-commons/fenwick/internal/testing/simnet"
)

func TestNodeThatRestartsCutOffCountsItsOwnCopies(t *testing.T) {
	t.Parallel()
	for name, expectedCount := range map[string]int{"intact disk": 1, "empty disk": 0} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			isolated := f.nearest[0]
			f.dropPackets(func(_ *simnet.Packet, sender, receiver *member) bool {
				return (sender == isolated) != (receiver == isolated)
			})
			if expectedCount == 0 {
				f.wipeDisk(isolated)
			}
			f.restartAndSettle(isolated)
			f.callThrough(isolated, func(*member, *trackedRecord) { isolated.run.node.StartMonitor() }, nil)
			f.sleep(time.Minute)
			shares := isolated.run.node.GetStatus().LiveCopyShares
			f.require(shares[expectedCount] > 0.99, "%v has live copy shares %v, expected %d copies of every key", isolated, shares, expectedCount)
		})
	}
}

func TestEmptiedMembersAreNoCopiesOfWhatStoppedMembersHave(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		emptied, holders := f.getGroup()[:5], f.getGroup()[5:]
		f.dropPackets(func(_ *simnet.Packet, sender, receiver *member) bool {
			return slices.Contains(holders, sender) || slices.Contains(holders, receiver)
		})
		for _, m := range emptied {
			f.wipeDisk(m)
		}
		f.restartAndSettle(emptied...)
		var status api.NetworkStatus
		f.callInProcess(f.getFarthest(), func() { status = f.getFarthest().run.node.SurveyNetwork() })
		f.require(f.getKnownState(f.getFarthest(), holders[0]) == identity.StateActive, "the holders are already evicted")
		f.require(status.LiveCopyShares[0] > 0, "the live copy shares are %v, expected keys without a copy", status.LiveCopyShares)
	})
}

func TestIntactStoresAreCopiesWithoutTheirMemberTables(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "script", guardMemberCount, func(f *guardFixture) {
		reset, holders := f.getGroup()[:5], f.getGroup()[5:]
		f.dropPackets(func(_ *simnet.Packet, sender, receiver *member) bool {
			return slices.Contains(holders, sender) || slices.Contains(holders, receiver)
		})
		for _, m := range reset {
			f.unlinkFilesIf(m, "membership", func(string) bool { return true })
		}
		f.restartAndSettle(reset...)
		var status api.NetworkStatus
		f.callInProcess(f.getFarthest(), func() { status = f.getFarthest().run.node.SurveyNetwork() })
		f.require(status.LiveCopyShares.SumBelow(writeQuorum) == 0, "the live copy shares are %v, expected at least 5 for every key", status.LiveCopyShares)
	})
}

func TestSurveyTellsNewDisksFromInterruptions(t *testing.T) {
	t.Parallel()
	for name, isWiped := range map[string]bool{"intact disk": false, "empty disk": true} {
		runGuardTest(t, name, guardMemberCount, func(f *guardFixture) {
			restarted := f.nearest[0]
			expectedShare := health.NewSpans(restarted.run.node.GetStatus().Responsibility).GetShare()
			f.dropRequests(wire.MethodSummarize, func(sender, _ *member) bool { return sender == restarted })
			if isWiped {
				f.wipeDisk(restarted)
				expectedShare = 0
			}
			f.restartAndSettle(restarted)
			var report wire.Report
			err := codec.Decode(f.callHandler(f.getFarthest(), restarted, wire.MethodGetReport.NewRequest()).Header, &report)
			f.require(err == nil && slices.Contains(report.Problems, health.CodeCatchingUp), "%v reports %v with the error %v, expected a catch-up", restarted, report.Problems, err)
			extension := report.DecodeExtension()
			share := health.UnpackSpans(extension.Stored).GetShare()
			f.require(extension.HasStored && share == expectedShare, "HasStored is %t, with %v of all keys, expected true and %v", extension.HasStored, share, expectedShare)
		})
	}
}
