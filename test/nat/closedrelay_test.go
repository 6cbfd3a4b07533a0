//go:build linux

package nat

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/test/knownbug"
)

func TestKnownBugHomeKeepsRelaysThatAcceptNoConnections(t *testing.T) {
	const observationTime = 70 * time.Second // two renewals of a reservation
	network := newTopology(t)
	formatAddress := func(index int) string { return fmt.Sprintf("/ip4/%s/tcp/%d", getPublicIP(index), listenPort) }
	startRelay := func(host namespace, index int) *process {
		return network.startNode(host, nodeConfig{Index: index, NATTraversal: true, AdvertisedAddresses: []string{formatAddress(index)}})
	}
	relayHosts := []namespace{network.addPublicHost(1), network.addPublicHost(2)}
	firstRelay := startRelay(relayHosts[0], 1)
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
	startTime := time.Now()
	waitUntil(t, "the home uses relay 3, or observationTime has passed", func() bool { return usesThirdRelay() || time.Since(startTime) > observationTime })
	var symptom error
	if !usesThirdRelay() {
		symptom = fmt.Errorf("after %v the home does not use relay 3, the only one that accepts connections", observationTime)
	}
	firstRelay.kill()
	waitUntil(t, "the home uses relay 3 once relay 1 has stopped", usesThirdRelay)
	knownbug.Expect(t, "both relays lose their port forwarding", symptom)
}
