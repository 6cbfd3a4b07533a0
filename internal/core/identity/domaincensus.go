package identity

import (
	"cmp"
	"fmt"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// NewLayout returns the layout of members, for an issuer with share.
func (n *Network) NewLayout(members []*Certificate, share placement.GapShare) *placement.Layout {
	residents := make([]placement.Resident, len(members))
	for index, member := range members {
		residents[index] = placement.Resident{Position: member.Position, Prefixes: member.RingPrefixes, Domain: member.GetDomain()}
	}
	return placement.NewLayout(n.GetRingCount(), residents, share)
}

// DomainSize describes a named failure domain.
type DomainSize struct {
	Name        string `json:"name"`
	MemberCount int    `json:"member_count"`
	// Share is its part of all members, each weighted by its number of rings.
	Share float64 `json:"share"`
}

// DomainCensus counts the failure domains of a set of members.
type DomainCensus struct {
	// DomainCount includes the members that are domains of their own.
	DomainCount int
	// Largest is zero if no member has a named domain.
	Largest DomainSize
}

// CountDomains returns the census of members.
func CountDomains(members []*Certificate) (census DomainCensus) {
	sizes, totalWeight := map[string]DomainSize{}, 0.0
	for _, member := range members {
		name, weight := member.GetDomain(), float64(member.RingPrefixes.CountAssigned())
		if totalWeight += weight; name == "" {
			census.DomainCount++
		} else {
			sizes[name] = DomainSize{Name: name, MemberCount: sizes[name].MemberCount + 1, Share: sizes[name].Share + weight}
		}
	}
	for _, size := range sizes {
		if cmp.Or(cmp.Compare(size.Share, census.Largest.Share), cmp.Compare(census.Largest.Name, size.Name)) > 0 {
			census.Largest = size
		}
	}
	census.DomainCount, census.Largest.Share = census.DomainCount+len(sizes), census.Largest.Share/max(totalWeight, 1)
	return census
}

// ListWarnings returns the reasons for which no placement can keep the rule for failure domains.
func (c DomainCensus) ListWarnings() (warnings []string) {
	consequence := fmt.Sprintf("so some groups have more than %d members of one domain.", placement.MaxDomainMemberCount)
	if c.Largest.MemberCount <= placement.MaxDomainMemberCount {
		return nil
	}
	if c.DomainCount < placement.MinDomainCount {
		warnings = append(warnings, fmt.Sprintf("The number of failure domains is %d, below %d, %s",
			c.DomainCount, placement.MinDomainCount, consequence))
	}
	if c.Largest.Share > placement.MaxDomainShare {
		warnings = append(warnings, fmt.Sprintf("Domain %q has %.0f%% of the network, above 2/7, %s",
			c.Largest.Name, 100*c.Largest.Share, consequence))
	}
	return warnings
}

// ListDomainWarnings returns the warnings for an issuer that adds to domain. members includes its newcomers.
func (i Issuer) ListDomainWarnings(members []*Certificate, domain string) []string {
	if domain == "" {
		return nil
	}
	warnings := CountDomains(members).ListWarnings()
	for _, member := range members {
		if member.GetDomain() != domain {
			continue
		}
		if other := member.GetIssuer(i.Authority); other != i.Key.Public() {
			return append(warnings, fmt.Sprintf("Issuer %s has also admitted members of domain %q. "+
				"Two issuers that add to one domain at the same time can put its members in one group.", other, domain))
		}
	}
	return warnings
}
