//go:build linux

package nat

import (
	"fmt"
	"strings"
	"testing"
)

func TestUndialableMemberIsNoRelay(t *testing.T) {
	network := newTopology(t)
	network.startNode(network.addPublicHost(1), nodeConfig{Index: 1, NATTraversal: true})
	homeHost, _ := network.addHome(11, portPreservingNAT)
	undialableHost, _ := network.addHome(12, portPreservingNAT)
	home := network.startNode(homeHost, nodeConfig{Index: 11, NATTraversal: true})
	undialable := network.startNode(undialableHost, nodeConfig{Index: 12, NATTraversal: true, IsUnlisted: true})
	home.expectSuccess(buildEcho(1, 16))
	undialable.expectSuccess(buildEcho(1, 16))
	waitUntilAdvertised(network, home, 11, "/p2p-circuit")
	waitUntil(t, "the homes are connected directly", func() bool {
		undialable.execute(buildEcho(11, 16))
		return homeHost.run("ss -Htn state established dst %s", getPublicIP(12)) != ""
	})

	// The home still looks for its second relay, and now finds a connected member with a public address.
	nodeConfig{Index: 12, MemberDirectory: network.memberDirectory}.publishAddresses([]string{fmt.Sprintf("/ip4/%s/tcp/%d", getPublicIP(12), listenPort)})
	isAdvertised := func() bool {
		return strings.Contains(strings.Join(readMember(network.memberDirectory, 11).Addresses, " "), getPublicIP(12)+"/")
	}
	waitUntil(t, "the home has asked or dialed that member", func() bool {
		return isAdvertised() || homeHost.run("ss -Htn state syn-sent dst %s", getPublicIP(12)) != ""
	})
	network.startNode(network.addPublicHost(2), nodeConfig{Index: 2, NATTraversal: true})
	if isAdvertised() {
		t.Fatal("the home advertises a relay that nobody else can dial")
	}
	waitUntilAdvertised(network, home, 11, getPublicIP(2)+"/")
}

func TestFullRelaysServeAMemberWithoutAnotherRelay(t *testing.T) {
	const slotCount = 32
	network := newTopology(t)
	for index := 1; index <= 2; index++ {
		network.startNode(network.addPublicHost(index), nodeConfig{Index: index, NATTraversal: true})
	}
	host, router := network.addHome(11, symmetricNAT)
	router.run("nft insert rule ip router input iifname wan meta l4proto tcp reject with tcp reset") // Dial-backs then fail at once.
	startHome := func(index int) {
		config := nodeConfig{Index: index, NATTraversal: true, ListenAddress: fmt.Sprintf("/ip4/0.0.0.0/tcp/%d", listenPort+index)}
		network.startNode(host, config).expectSuccess(buildEcho(1, 16))
	}
	for index := 11; index < 11+slotCount; index++ {
		startHome(index)
	}
	for index := 11; index < 11+slotCount; index++ {
		waitUntil(t, "the home has both relays", func() bool {
			return strings.Count(strings.Join(readMember(network.memberDirectory, index).Addresses, " "), "/p2p-circuit") == 2
		})
	}
	startHome(11 + slotCount)
	waitUntil(t, "the last home has a relay", func() bool {
		return strings.Contains(strings.Join(readMember(network.memberDirectory, 11+slotCount).Addresses, " "), "/p2p-circuit")
	})
	network.startNode(network.addPublicHost(100), nodeConfig{Index: 100}).expectSuccess(buildEcho(11+slotCount, 16))
}
