package health

import (
	"math"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/codec"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// A large network always has stalled members, and so groups without a quorum. journal/decisions/survey-thresholds.md derives these values.
const (
	// minLargeMemberCount is the size from which stalls are ordinary. In a smaller network each deserves a look.
	minLargeMemberCount = 100
	// ordinaryStallShare covers 5% that are paused, 0.4% that are down and not yet evicted, and those that are catching up.
	ordinaryStallShare = 0.07
	// stallDeviationCount standard deviations of the sample's share are added to that.
	stallDeviationCount = 3
	// criticalStallFactor times the tolerated share of stalled members causes the effects from which a network is critical.
	criticalStallFactor = 1.5
	// maxUnreadableShare is about 6 cells among 40,000 members, where 3% of the surveys find one whose 5 or 6 copies are all stalled.
	maxUnreadableShare = 5e-6
	// A client retries a stalled record about retryFactor times, and one that waits fails waitingClientFailureCount times a minute.
	retryFactor               = 5
	waitingClientFailureCount = 30
)

// isStalled reports whether the member of report, which is nil if it was not asked, does not count its copies now but probably has them.
func isStalled(report *wire.Report) bool {
	return report == nil || report.Health == "" || slices.Contains(report.Problems, CodeCatchingUp) || slices.Contains(report.Problems, CodeNoLease)
}

// AddStoredKeys states in report, if its member is stalled, that the member's disk has the records of stored.
func AddStoredKeys(report *wire.Report, stored record.RangeSet) {
	if isStalled(report) {
		extension := report.DecodeExtension()
		extension.HasStored, extension.Stored = true, NewSpans(stored).Pack()
		report.Extension = codec.Encode(&extension)
	}
}

// computeToleratedStallShare returns the largest fraction of memberCount members that ordinary pauses and churn stall at once.
func computeToleratedStallShare(memberCount int) float64 {
	if memberCount < minLargeMemberCount {
		return 0
	}
	return computeMaxStallShare(memberCount)
}

// computeMaxStallShare is computeToleratedStallShare for sampleCount members of a large network.
func computeMaxStallShare(sampleCount int) float64 {
	return ordinaryStallShare + stallDeviationCount*math.Sqrt(ordinaryStallShare*(1-ordinaryStallShare)/float64(sampleCount))
}

// ComputeStallTimeout returns for how long a neighbor may be down in an ordinary stall, among memberCount members.
// That is as long as clients retry, by when it should have been evicted.
func ComputeStallTimeout(memberCount int, departureTimeout time.Duration) time.Duration {
	if memberCount < minLargeMemberCount {
		return 0
	}
	return departureTimeout * 3 / 2
}

// computeQuorumLossChance returns the chance that fewer than a write quorum of holderCount remain, if each is absent with absenceChance.
func computeQuorumLossChance(holderCount int, absenceChance float64) float64 {
	quorumChance, combinationCount := 0.0, 1.0
	for absentCount := range holderCount - quorum.Write + 1 {
		quorumChance += combinationCount * math.Pow(absenceChance, float64(absentCount)) * math.Pow(1-absenceChance, float64(holderCount-absentCount))
		combinationCount *= float64(holderCount-absentCount) / float64(absentCount+1)
	}
	return 1 - quorumChance
}

// predictLowShare returns the fraction of all keys that has a write quorum of stored copies, and loses it if stallShare of the members stall at random.
func predictLowShare(stored api.CopyShares, stallShare float64) (share float64) {
	for copyCount := quorum.Write; copyCount <= quorum.GroupSize; copyCount++ {
		share += stored[copyCount] * computeQuorumLossChance(copyCount, stallShare)
	}
	return share
}

// excludeStallFailures returns outcomes without the failures that ordinary stalls explain, if they leave unwritableShare of the keys without a quorum.
func excludeStallFailures(outcomes api.RequestOutcomes, unwritableShare float64) api.RequestOutcomes {
	explainedCount := waitingClientFailureCount + int64(retryFactor*unwritableShare*float64(outcomes.SuccessCount))
	outcomes.FailureCount = max(outcomes.FailureCount-explainedCount, 0)
	return outcomes
}

// listUnexplainedFailures returns the problems of requests that remain without the ordinary stalls of memberCount members.
func listUnexplainedFailures(requests api.RecentRequests, memberCount int) (problems problemList) {
	if toleratedShare := computeToleratedStallShare(memberCount); toleratedShare > 0 {
		unwritableShare := computeQuorumLossChance(quorum.GroupSize, toleratedShare)
		requests.Uploads, requests.Reads = excludeStallFailures(requests.Uploads, unwritableShare), excludeStallFailures(requests.Reads, unwritableShare)
	}
	problems.addRequestFailures(requests)
	return problems
}
