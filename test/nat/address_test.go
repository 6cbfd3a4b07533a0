//go:build linux

package nat

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestChangedInterfaceAddressIsPublishedWithoutNATTraversal(t *testing.T) {
	network := newTopology(t)
	host := network.addPublicHost(1)
	network.startNode(host, nodeConfig{Index: 1})
	host.run("ip address flush dev wan")
	host.run("ip address add %s/24 dev wan", getPublicIP(3))
	expected := []string{fmt.Sprintf("/ip4/%s/tcp/%d", getPublicIP(3), listenPort)}
	waitUntil(t, "the new address is published", func() bool { return slices.Equal(readMember(network.memberDirectory, 1).Addresses, expected) })
}

func TestDialDoesNotCollideWithThePeersDial(t *testing.T) {
	network := newTopology(t)
	publicHost := network.addPublicHost(1)
	homeHost, _ := network.addHome(11, portPreservingNAT)
	public := network.startNode(publicHost, nodeConfig{Index: 1, NATTraversal: true})
	home := network.startNode(homeHost, nodeConfig{Index: 11, NATTraversal: true, IsUnlisted: true})
	// The router drops the SYN of this dial, whose socket then waits for 5 s.
	nodeConfig{Index: 11, MemberDirectory: network.memberDirectory}.publishAddresses([]string{fmt.Sprintf("/ip4/%s/tcp/%d", getPublicIP(11), listenPort)})
	public.execute(command{Operation: operationEcho, Target: 11, Size: 16, Timeout: time.Millisecond})
	var waiting string
	waitUntil(t, "the dial waits", func() bool {
		waiting = publicHost.run("ss -Htn state syn-sent")
		return waiting != ""
	})
	if strings.Contains(waiting, fmt.Sprintf("%s:%d ", getPublicIP(1), listenPort)) {
		t.Errorf("the dial has the 4-tuple of the peer's dials: %s", waiting)
	}
	home.expectSuccess(buildEcho(1, 16))
}

func TestOneMemberConfirmsTheAddressesOfAForwardedPort(t *testing.T) {
	network := newTopology(t)
	public := network.startNode(network.addPublicHost(1), nodeConfig{Index: 1, NATTraversal: true})
	host, router := network.addHome(11, symmetricNAT)
	router.forwardPort(11, listenPort)
	host.run("ip link set lan down")
	host.run("ip address flush dev lan")
	home := network.startNode(host, nodeConfig{Index: 11, NATTraversal: true})
	host.run("ip link set lan up")
	host.run("ip address add 192.168.1.11/24 dev lan")
	host.run("ip route add default via %s", gatewayIP)
	for _, index := range []int{11, 12} {
		router.run("ip address flush dev wan")
		router.run("ip address add %s/24 dev wan", getPublicIP(index))
		waitUntil(t, "a call succeeds", func() bool { return home.execute(buildEcho(1, 16)).Error == "" })
		waitUntilAdvertised(network, home, 11, fmt.Sprintf("/ip4/%s/tcp/%d", getPublicIP(index), listenPort))
	}
	waitUntil(t, "the public node is reachable", func() bool { return public.execute(checkReachable).Error == "" })
	public.kill()
	network.startNode(network.addPublicHost(20), nodeConfig{Index: 20}).expectSuccess(buildEcho(11, 16))
}

func TestOnlyPublicMemberActsAsRelay(t *testing.T) {
	network := newTopology(t)
	network.startNode(network.addPublicHost(1), nodeConfig{Index: 1, NATTraversal: true})
	host, _ := network.addHome(11, symmetricNAT)
	home := network.startNode(host, nodeConfig{Index: 11, NATTraversal: true})
	home.expectSuccess(buildEcho(1, 16))
	waitUntilAdvertised(network, home, 11, "/p2p-circuit")
	network.startNode(network.addPublicHost(20), nodeConfig{Index: 20}).expectSuccess(buildEcho(11, 16))
}

func TestPortIsMappedWhenTheGatewayStartsLate(t *testing.T) {
	network := newTopology(t)
	startPublicNodes(network)
	host, router := network.addHome(11, symmetricNAT)
	home := joinNetwork(network, host, nodeConfig{Index: 11})
	waitUntilAdvertised(network, home, 11, "/p2p-circuit") // The first search has ended by then.
	router.startProcess(upnpServerVariable, getPublicIP(11))
	waitUntilAdvertised(network, home, 11, fmt.Sprintf("/ip4/%s/", getPublicIP(11)))
}

// forwardPort makes the router of addHome(index) forward port to its host.
func (n namespace) forwardPort(index, port int) {
	n.run("nft add rule ip router prerouting iifname wan tcp dport %d dnat to 192.168.1.%d", port, index)
}
