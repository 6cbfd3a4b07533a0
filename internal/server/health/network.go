package health

import (
	"fmt"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// Even without stalls, a large network under churn has a few unhealthy members, and about 0.01% of its keys below a write quorum of copies.
const (
	warningMemberShare = 0.02
	warningKeyShare    = 0.0002
	criticalKeyShare   = 0.001
	// minSafeCopyCount is the number of live copies below which any key is critical.
	minSafeCopyCount = 3
)

// survey has what a verdict depends on besides the api.NetworkStatus.
type survey struct {
	// stalledCount is the number of members for which isStalled holds, and refusingCount that of the others that accept no writes.
	stalledCount, refusingCount int
	// hasStalledGroup reports that all members of some close group are stalled.
	hasStalledGroup bool
	// storedShares counts the stalled members as holders of the keys that they state, or else of all of theirs.
	storedShares api.CopyShares
	// refusedShare is the fraction of all keys that would be unwritable even if the stalled members answered.
	refusedShare float64
}

// EvaluateNetwork returns the status of a network with the present members on ring, from the reports of a survey.
func EvaluateNetwork(ring *placement.Ring, members []*identity.Member, reports []wire.Report) api.NetworkStatus {
	reportByPosition := make(map[placement.Position]*wire.Report, len(reports))
	for index := range reports {
		reportByPosition[reports[index].Position] = &reports[index]
	}
	status := api.NetworkStatus{MemberCount: len(members), VersionCounts: map[string]int{}, Nodes: []api.NodeSummary{}}
	var observed survey
	var holdings, refusals, lastingRefusals, stalls []Spans
	storedHoldings := make([]Spans, len(members))
	var uploads, reads []api.RequestOutcomes
	status.MaxFeatureLevelCounts = map[identity.FeatureLevel]int{}
	for index, member := range members {
		report := reportByPosition[member.Position()]
		var responsibility Spans
		if isStalled(report) || refusesWrites(report) {
			responsibility = NewSpans(ring.FindResponsibility(member.Position()))
		}
		if isStalled(report) {
			storedHoldings[index], stalls = responsibility, append(stalls, responsibility)
		}
		if report == nil {
			status.UnsurveyedCount++
			continue
		}
		summary := api.NodeSummary{
			Position: report.Position, State: member.GetState(), Version: report.Version, Health: report.Health,
			Problems: slices.DeleteFunc(slices.Clone(report.Problems), isAboutOthers), BlockedCellCount: report.BlockedCellCount, BlockedBy: report.BlockedBy,
		}
		extension := report.DecodeExtension()
		summary.UnattributedCellCount, summary.UnattributedReason = extension.UnattributedCellCount, limitReason(extension.UnattributedReason)
		if report.Health == "" {
			status.UnreachableCount++
			summary.Health, summary.Problems = api.HealthCritical, []api.ProblemCode{CodeUnreachable}
		} else {
			status.VersionCounts[report.Version]++
			status.MaxFeatureLevelCounts[report.MaxFeatureLevel]++
		}
		if len(summary.Problems) > 0 {
			status.Nodes = append(status.Nodes, summary)
		}
		held := UnpackSpans(report.Held)
		if holdings = append(holdings, held); !isStalled(report) {
			storedHoldings[index] = held
		} else if extension.HasStored { // A member with a new disk catches up for days.
			storedHoldings[index] = UnpackSpans(extension.Stored)
		}
		if refusesWrites(report) {
			if refusals = append(refusals, responsibility); report.Health != "" {
				lastingRefusals = append(lastingRefusals, responsibility)
			}
		}
		if requests := report.RecentRequests; requests != nil {
			uploads, reads = append(uploads, requests.Uploads), append(reads, requests.Reads)
		}
		status.UsedBytes += report.UsedBytes
		status.RawCapacityBytes += report.CapacityBytes
		status.SurplusCount += report.SurplusCount
		status.SurplusBytes += report.SurplusBytes
		status.SurplusAgeSeconds = max(status.SurplusAgeSeconds, report.SurplusAgeSeconds)
		status.BlockedCellCount += report.BlockedCellCount
	}
	status.LiveCopyShares = countCopies(Span{End: pointCount}, holdings)
	status.UnwritableShare = computeUnwritableShare(refusals)
	status.RecentRequests = api.RecentRequests{Uploads: sumOutcomes(uploads), Reads: sumOutcomes(reads)}
	observed.stalledCount, observed.hasStalledGroup = len(stalls), countCopies(Span{End: pointCount}, stalls)[quorum.GroupSize] > 0
	observed.storedShares = countCopies(Span{End: pointCount}, storedHoldings)
	observed.refusingCount, observed.refusedShare = len(lastingRefusals), computeUnwritableShare(lastingRefusals)
	status.Health, status.Summary = judgeNetwork(&status, &observed)
	status.Domains = evaluateDomains(ring, members, reportByPosition, storedHoldings)
	for _, warning := range status.Domains.Warnings {
		if status.Summary += " " + warning; status.Health == api.HealthOK {
			status.Health = api.HealthWarning
		}
	}
	judgeRequests(&status, &observed)
	return status
}

// judgeRequests adds the failed requests to the summary of status, and raises its verdict for those that ordinary stalls do not explain.
func judgeRequests(status *api.NetworkStatus, observed *survey) {
	var failures problemList
	failures.addRequestFailures(status.RecentRequests)
	for _, problem := range failures {
		status.Summary += " " + problem.Summary
	}
	if observed.stalledCount > 0 {
		failures = listUnexplainedFailures(status.RecentRequests, status.MemberCount)
	}
	for _, problem := range failures {
		if problem.Health.GetSeverity() > status.Health.GetSeverity() {
			status.Health = problem.Health
		}
	}
}

// refusesWrites reports whether the member of report is unreachable, full or without a disk.
func refusesWrites(report *wire.Report) bool {
	return report.Health == "" || slices.Contains(report.Problems, CodeDiskFailed) || slices.Contains(report.Problems, CodeFull)
}

// computeUnwritableShare returns the fraction of all keys without a write quorum. refusals has the keys of each member that accepts no writes.
func computeUnwritableShare(refusals []Spans) float64 {
	return 1 - countCopies(Span{End: pointCount}, refusals).SumBelow(quorum.MaxMissing+1)
}

// mayBeCutOff reports whether a node that misses silentCount of totalCount members should suspect its own connection before theirs.
func mayBeCutOff(silentCount, totalCount int) bool { return 3*silentCount > 2*totalCount }

// isAboutOthers reports whether code describes a node's neighbors, which a survey observes directly.
func isAboutOthers(code api.ProblemCode) bool {
	return code == CodeNoQuorum || code == CodeFewCopies || code == CodeNeighborsDown ||
		code == CodeUploadsFailing || code == CodeReadsFailing
}

func isOwnProblem(code api.ProblemCode) bool { return !isAboutOthers(code) }

// SelectOwnHealth returns the worst verdict among the problems that are not about a node's neighbors.
func SelectOwnHealth(problems []api.Problem) api.Health {
	verdict := api.HealthOK
	for _, problem := range problems {
		if isOwnProblem(problem.Code) && problem.Health.GetSeverity() > verdict.GetSeverity() {
			verdict = problem.Health
		}
	}
	return verdict
}

// findFewestCopies returns the lowest number of copies that any key has.
func findFewestCopies(shares api.CopyShares) int {
	return slices.IndexFunc(shares[:], func(share float64) bool { return share > 0 })
}

// isDegraded reports whether over keyShare of all keys lack a quorum of copies or of writable holders, besides those that
// stallShare of the members would cause by stalling at random. Faults that outlast the stalls get no such allowance.
func (s *survey) isDegraded(status *api.NetworkStatus, keyShare, stallShare float64) bool {
	allowedUnwritableShare := 0.0
	if stallShare > 0 {
		allowedUnwritableShare = computeQuorumLossChance(quorum.GroupSize, min(stallShare+float64(s.refusingCount)/float64(status.MemberCount), 1))
	}
	return s.storedShares.SumBelow(quorum.Write) > keyShare || s.refusedShare > keyShare ||
		status.LiveCopyShares.SumBelow(quorum.Write) > keyShare+predictLowShare(s.storedShares, stallShare) || status.UnwritableShare > keyShare+allowedUnwritableShare
}

func judgeNetwork(status *api.NetworkStatus, observed *survey) (api.Health, string) {
	toleratedShare := computeToleratedStallShare(status.MemberCount)
	isLarge := toleratedShare > 0
	silentCount, unhealthyCount, hasPossibleLoss := status.UnreachableCount+status.UnsurveyedCount, 0, false
	for _, node := range status.Nodes {
		if node.Health != api.HealthOK && !slices.Contains(node.Problems, CodeUnreachable) {
			unhealthyCount++
		}
		hasPossibleLoss = hasPossibleLoss || slices.Contains(node.Problems, CodePossibleLoss)
	}
	if !isLarge {
		unhealthyCount += silentCount
	}
	lowShare, fewestCount := status.LiveCopyShares.SumBelow(quorum.Write), findFewestCopies(status.LiveCopyShares)
	summary := fmt.Sprintf("Every key has at least %d live copies.", fewestCount)
	if lowShare > 0 {
		summary = fmt.Sprintf("%s of all keys have fewer than %d live copies, and the fewest is %d.", FormatShare(lowShare), quorum.Write, fewestCount)
	}
	if status.UnwritableShare > 0 {
		summary += fmt.Sprintf(" Uploads fail for %s of all keys, because too many of their holders are full, unreachable or without a disk.",
			FormatShare(status.UnwritableShare))
	}
	toleratedCount := int(toleratedShare * float64(status.MemberCount))
	if isLarge && observed.stalledCount > 0 {
		summary += fmt.Sprintf(" Members that are silent or catching up: %d of %d; up to %d are ordinary in a network of this size.",
			observed.stalledCount, status.MemberCount, toleratedCount)
	}
	if unhealthyCount > 0 && isLarge {
		summary += fmt.Sprintf(" Members that need attention: %d of %d.", unhealthyCount, status.MemberCount)
	} else if unhealthyCount > 0 {
		summary += fmt.Sprintf(" Members that need attention or did not report: %d of %d.", unhealthyCount, status.MemberCount)
	}
	if mayBeCutOff(status.UnreachableCount, status.MemberCount) {
		summary = fmt.Sprintf("The gateway cannot reach %d of the %d members, so check its own connection, or ask another gateway. Among those that it reaches: %s",
			status.UnreachableCount, status.MemberCount, summary)
	}
	switch {
	case hasPossibleLoss:
		return api.HealthCritical, summary + " Absent members may have the only copies of some records."
	case observed.isDegraded(status, criticalKeyShare, criticalStallFactor*toleratedShare),
		findFewestCopies(observed.storedShares) < minSafeCopyCount, !isLarge && fewestCount < minSafeCopyCount:
		return api.HealthCritical, summary
	case observed.isDegraded(status, warningKeyShare, toleratedShare), observed.hasStalledGroup, status.LiveCopyShares[0] > maxUnreadableShare,
		isLarge && observed.stalledCount > toleratedCount, float64(unhealthyCount) > warningMemberShare*float64(status.MemberCount):
		return api.HealthWarning, summary
	}
	return api.HealthOK, summary
}
