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
