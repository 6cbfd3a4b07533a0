package authority

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// ListFounderWarnings returns what endangers the independence of the founders of network: unsuitable failure domains, or one host without a domain.
func ListFounderWarnings(network *identity.Network) []string {
	certificates, hostCounts := make([]*identity.Certificate, len(network.Founders)), map[string]int{}
	for index := range network.Founders {
		founder := &network.Founders[index]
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
