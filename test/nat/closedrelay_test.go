//go:build linux

package nat

import (
	"fmt"
	"strings"
	"testing"
)

func TestHomeReplacesRelaysThatAcceptNoConnections(t *testing.T) {
	network := newTopology(t)
	formatAddress := func(index int) string { return fmt.Sprintf("/ip4/%s/tcp/%d", getPublicIP(index), listenPort) }
	startRelay := func(host namespace, index int) *process {
		return network.startNode(host, nodeConfig{Index: index, NATTraversal: true, AdvertisedAddresses: []string{formatAddress(index)}})
	}
	relayHosts := []namespace{network.addPublicHost(1), network.addPublicHost(2)}
	startRelay(relayHosts[0], 1)
	startRelay(relayHosts[1], 2)
	host, _ := network.addHome(11, symmetricNAT)
	home := network.startNode(host, nodeConfig{Index: 11, NATTraversal: true})
	for index := 1; index <= len(relayHosts); index++ {
		home.expectSuccess(buildEcho(index, 16))
		waitUntilAdvertised(network, home, 11, formatAddress(index))
	}
	startRelay(network.addPublicHost(3), 3)
	for _, relayHost := range relayHosts {
		relayHost.run(`nft add table ip firewall ; add chain ip firewall input { type filter hook input priority 0 ; } ;
			add rule ip firewall input tcp flags & (syn|ack) == syn drop`)
		relayHost.run("ip address add 10.0.0.1/32 dev wan") // A new local address starts a round of dial-backs.
	}

	usesThirdRelay := func() bool {
		return strings.Contains(strings.Join(readMember(network.memberDirectory, 11).Addresses, " "), formatAddress(3))
	}
	waitUntil(t, "the home uses relay 3, the only one that accepts connections", usesThirdRelay)
}
