//go:build linux

package nat

import (
	"slices"
	"testing"
	"time"
)

// Six routers get a new address, and only the seventh still reaches their old ones. See journal/bugs/old-address-confirmed-by-one-member.md.
func TestNewAddressIsPublishedAlthoughOneMemberConfirmsTheOld(t *testing.T) {
	const observationTime = 30 * time.Second // three times the documented delay of a dial-back after a change of address
	network := newTopology(t)
	nodes, routers := addWholeHomes(network, 7)
	for index, router := range routers {
		router.forwardPort(nodes[index].index, defaultPeerPort)
	}
	foundNetwork(network, nodes)
	waitUntilServing(network, nodes, 0)
	for index, router := range routers[1:] {
		oldIP, newIP := getPublicIP(nodes[1+index].index), getPublicIP(101+index)
		router.run("ip address add %s/24 dev wan", newIP)
		router.run(`nft insert rule ip router postrouting oifname wan snat to %s fully-random ;
			add chain ip router partial_route { type filter hook prerouting priority -300 ; } ;
			add rule ip router partial_route ip daddr %s ip saddr != %s drop`, newIP, oldIP, getPublicIP(nodes[0].index))
	}
	lacksNewAddress := func(node *wholeNode) bool { return node.countAddresses("/ip4/198.51.100.10") != len(nodes)-1 }
	startTime := time.Now()
	waitUntil(network, "the new addresses are known, or observationTime has passed", func() bool {
		return !slices.ContainsFunc(nodes, lacksNewAddress) || time.Since(startTime) > observationTime
	})
	if slices.ContainsFunc(nodes, lacksNewAddress) {
		t.Errorf("after %v, the first node knows %d of %d new addresses", observationTime, nodes[0].countAddresses("/ip4/198.51.100.10"), len(nodes)-1)
	}
	waitUntilServing(network, nodes, 0)

	for index, router := range routers[1:] {
		router.replacePublicIP(getPublicIP(nodes[1+index].index), getPublicIP(101+index))
	}
	waitUntil(network, "the new addresses are known once no member reaches the old ones", func() bool { return !slices.ContainsFunc(nodes, lacksNewAddress) })
}
