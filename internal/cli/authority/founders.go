package authority

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// ListFounderWarnings returns what endangers the independence of founders: unsuitable failure domains, or one host without a domain.
func ListFounderWarnings(founders []identity.Member) []string {
	certificates, hostCounts := make([]*identity.Certificate, len(founders)), map[string]int{}
	for index := range founders {
		founder := &founders[index]
		certificates[index] = &founder.Certificate
		if host, _, _ := strings.Cut(founder.Addresses[0], "/tcp/"); founder.Certificate.GetDomain() == "" {
			hostCounts[host]++
		}
	}
	warnings := identity.CountDomains(certificates).ListWarnings()
	for _, host := range slices.Sorted(maps.Keys(hostCounts)) {
		if hostCounts[host] > placement.MaxDomainMemberCount {
			warnings = append(warnings, fmt.Sprintf("%d founders are at %s and have no failure domain, so they count as independent.", hostCounts[host], host))
		}
	}
	return warnings
}

// IsFounder reports whether certificate, which is of the ledger, is that of a founder. It does not read their base.
func (a *Authority) IsFounder(certificate identity.Certificate) bool {
	if base := a.network.FoundersBase; base != nil { // Create numbers the founders from 1, and later serials are times in microseconds.
		return certificate.GetIssuer(a.network.Authority) == a.network.Authority && certificate.GetSerial() <= uint64(base.FounderCount)
	}
	return slices.ContainsFunc(a.network.Founders, func(founder identity.Member) bool { return founder.Certificate.PublicKey == certificate.PublicKey })
}
