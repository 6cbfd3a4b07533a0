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

// A large network under churn always has a few unhealthy members, and about 0.006% of its keys below a write quorum of copies.
const (
	warningMemberShare = 0.02
	warningKeyShare    = 0.0002
	criticalKeyShare   = 0.001
	// minSafeCopyCount is the number of live copies below which any key is critical.
	minSafeCopyCount = 3
)

// EvaluateNetwork returns the status of a network with the present members on ring, from the reports of a survey.
func EvaluateNetwork(ring *placement.Ring, members []*identity.Member, reports []wire.Report) api.NetworkStatus {
	reportByPosition := make(map[placement.Position]*wire.Report, len(reports))
	for index := range reports {
		reportByPosition[reports[index].Position] = &reports[index]
	}
	status := api.NetworkStatus{MemberCount: len(members), VersionCounts: map[string]int{}, Nodes: []api.NodeSummary{}}
	var holdings, refusals []Spans
	var uploads, reads []api.RequestOutcomes
	status.MaxFeatureLevelCounts = map[identity.FeatureLevel]int{}
	for _, member := range members {
		report := reportByPosition[member.Position()]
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
		holdings = append(holdings, UnpackSpans(report.Held))
		if refusesWrites(report) {
			refusals = append(refusals, NewSpans(ring.FindResponsibility(report.Position)))
		}
		if requests := report.RecentRequests; requests != nil {
			uploads, reads = append(uploads, requests.Uploads), append(reads, requests.Reads)
		}
		status.UsedBytes += report.UsedBytes
		status.CapacityBytes += report.CapacityBytes
		status.SurplusCount += report.SurplusCount
		status.SurplusBytes += report.SurplusBytes
		status.SurplusAgeSeconds = max(status.SurplusAgeSeconds, report.SurplusAgeSeconds)
		status.BlockedCellCount += report.BlockedCellCount
	}
	status.LiveCopyShares = countCopies(Span{End: pointCount}, holdings)
	status.UnwritableShare = computeUnwritableShare(refusals)
	status.RecentRequests = api.RecentRequests{Uploads: sumOutcomes(uploads), Reads: sumOutcomes(reads)}
	status.Health, status.Summary = judgeNetwork(&status)
	status.Domains = evaluateDomains(ring, members, reportByPosition)
	for _, warning := range status.Domains.Warnings {
		if status.Summary += " " + warning; status.Health == api.HealthOK {
			status.Health = api.HealthWarning
		}
	}
	var failures problemList
	failures.addRequestFailures(status.RecentRequests)
	for _, problem := range failures {
		status.Summary += " " + problem.Summary
		if problem.Health.GetSeverity() > status.Health.GetSeverity() {
			status.Health = problem.Health
		}
	}
	return status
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

func judgeNetwork(status *api.NetworkStatus) (api.Health, string) {
	unhealthyCount, hasPossibleLoss := status.UnsurveyedCount, false
	for _, node := range status.Nodes {
		if node.Health != api.HealthOK {
			unhealthyCount++
		}
		hasPossibleLoss = hasPossibleLoss || slices.Contains(node.Problems, CodePossibleLoss)
	}
	shares := status.LiveCopyShares
	lowShare, fewestCount := shares.SumBelow(quorum.Write), slices.IndexFunc(shares[:], func(share float64) bool { return share > 0 })
	summary := fmt.Sprintf("Every key has at least %d live copies.", fewestCount)
	if lowShare > 0 {
		summary = fmt.Sprintf("%s of all keys have fewer than %d live copies, and the fewest is %d.", FormatShare(lowShare), quorum.Write, fewestCount)
	}
	if status.UnwritableShare > 0 {
		summary += fmt.Sprintf(" Uploads fail for %s of all keys, because too many of their holders are full, unreachable or without a disk.",
			FormatShare(status.UnwritableShare))
	}
	degradedShare := max(lowShare, status.UnwritableShare)
	if unhealthyCount > 0 {
		summary += fmt.Sprintf(" Members that need attention or did not report: %d of %d.", unhealthyCount, status.MemberCount)
	}
	if mayBeCutOff(status.UnreachableCount, status.MemberCount) {
		summary = fmt.Sprintf("The gateway cannot reach %d of the %d members, so check its own connection, or ask another gateway. Among those that it reaches: %s",
			status.UnreachableCount, status.MemberCount, summary)
	}
	switch {
	case hasPossibleLoss:
		return api.HealthCritical, summary + " Absent members may have the only copies of some records."
	case degradedShare > criticalKeyShare || fewestCount < minSafeCopyCount:
		return api.HealthCritical, summary
	case degradedShare > warningKeyShare || float64(unhealthyCount) > warningMemberShare*float64(status.MemberCount):
		return api.HealthWarning, summary
	}
	return api.HealthOK, summary
}
