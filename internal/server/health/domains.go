package health

import (
	"fmt"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// evaluateDomains describes the failure domains of the present members on ring. storedHoldings has the keys of each, stalled or not.
func evaluateDomains(ring *placement.Ring, members []*identity.Member, reports map[placement.Position]*wire.Report, storedHoldings []Spans) api.Domains {
	certificates, names := make([]*identity.Certificate, len(members)), map[placement.Position]string{}
	for index, member := range members {
		certificates[index], names[member.Position()] = &member.Certificate, member.Certificate.GetDomain()
	}
	census := identity.CountDomains(certificates)
	domains := api.Domains{Count: census.DomainCount, Warnings: append([]string{}, census.ListWarnings()...)}
	if census.Largest.Name == "" {
		return domains
	}
	loss := &api.DomainLoss{DomainSize: census.Largest}
	var holdings, storedOutside, refusals []Spans
	for index, member := range members {
		report, isLost := reports[member.Position()], names[member.Position()] == loss.Name
		if report != nil && !isLost {
			holdings = append(holdings, UnpackSpans(report.Held))
		}
		if !isLost {
			storedOutside = append(storedOutside, storedHoldings[index])
		}
		if isLost || report != nil && refusesWrites(report) {
			refusals = append(refusals, NewSpans(ring.FindResponsibility(member.Position())))
		}
	}
	loss.UnwritableShare = computeUnwritableShare(refusals)
	loss.RemainingCopyShares, domains.Largest = countCopies(Span{End: pointCount}, holdings), loss
	groupNames := make([]string, 0, quorum.GroupSize)
	for cell := range ring.SplitCells(record.RangeSet{record.FullRange}) {
		groupNames = groupNames[:0]
		maxCount := 0
		for _, position := range cell.Group {
			if name := names[position]; name != "" {
				groupNames = append(groupNames, name)
				maxCount = max(maxCount, countEqual(groupNames, name))
			}
		}
		if maxCount > placement.MaxDomainMemberCount {
			domains.ViolatingKeyShare += NewSpan(cell.Range).GetShare()
		}
	}
	lostShare := loss.RemainingCopyShares[0]
	if lostShare > 0 && len(members) >= minLargeMemberCount { // Somewhere all other holders are always stalled.
		lostShare = countCopies(Span{End: pointCount}, storedOutside)[0]
	}
	if lostShare > 0 {
		domains.Warnings = append(domains.Warnings,
			fmt.Sprintf("%s of all keys have no live copy outside domain %q.", FormatShare(lostShare), loss.Name))
	}
	return domains
}

func countEqual(names []string, name string) (count int) {
	for _, other := range names {
		if other == name {
			count++
		}
	}
	return count
}
