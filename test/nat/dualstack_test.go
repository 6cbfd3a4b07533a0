//go:build linux

package nat

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// startDualStackHome starts node 11 behind a forwarded IPv4 port, and connects it to nodes 1 and 3, which listen on IPv6 and can dial IPv4 if hasIPv4Testers.
// It has no connection to node 2, which has only IPv4. 3fff::/20 is reserved for documentation.
func startDualStackHome(network *topology, hasIPv4Testers bool) (home *process, host, router namespace) {
	host, router = network.addHome(11, symmetricNAT)
	router.forwardPort(11, listenPort)
	network.internet.run("ip link add ipv6 up master internet type veth peer name wan netns %s", host.name)
	host.run("ip link set wan up")
	if output, err := host.buildCommand("ip", "address", "add", "3fff::11/64", "dev", "wan", "nodad").CombinedOutput(); err != nil {
		network.Skipf("requires IPv6: %v: %s", err, output)
	}
	for _, index := range []int{1, 3} {
		ipv6Host := network.addPublicHost(index)
		if !hasIPv4Testers {
			ipv6Host.run("ip -4 address flush dev wan")
		}
		ipv6Host.run("ip address add 3fff::%d/64 dev wan nodad", index)
		network.startNode(ipv6Host, nodeConfig{Index: index, NATTraversal: true, ListenAddress: fmt.Sprintf("/ip6/3fff::%d/tcp/%d", index, listenPort)})
	}
	network.startNode(network.addPublicHost(2), nodeConfig{Index: 2, NATTraversal: true})
	home = network.startNode(host, nodeConfig{Index: 11, NATTraversal: true})
	waitUntil(network, "calls by IPv6 succeed", func() bool { return home.execute(buildEcho(1, 16)).Error+home.execute(buildEcho(3, 16)).Error == "" })
	return home, host, router
}

// requireHomeAddress waits until node 11 advertises getPublicIP(index).
func requireHomeAddress(network *topology, index int) {
	const timeout = time.Minute // half the interval between two rounds of dial-backs
	address, startTime := fmt.Sprintf("/ip4/%s/tcp/%d", getPublicIP(index), listenPort), time.Now()
	isAdvertised := func() bool { return slices.Contains(readMember(network.memberDirectory, 11).Addresses, address) }
	waitUntil(network, address+" is advertised, or the timeout has passed", func() bool { return isAdvertised() || time.Since(startTime) > timeout })
	if !isAdvertised() {
		network.Fatalf("the home advertises %v, expected %s", readMember(network.memberDirectory, 11).Addresses, address)
	}
}

func TestForwardedIPv4PortIsFoundThroughIPv6Connections(t *testing.T) {
	network := newTopology(t)
	_, _, router := startDualStackHome(network, true)
	requireHomeAddress(network, 11)
	router.run("ip address flush dev wan")
	router.run("ip address add %s/24 dev wan", getPublicIP(12))
	requireHomeAddress(network, 12)
}

func TestTestersWithoutIPv4DoNotRejectAnIPv4Address(t *testing.T) {
	network := newTopology(t)
	home, host, _ := startDualStackHome(network, false)
	home.expectSuccess(buildEcho(2, 16))
	time.Sleep(2 * time.Second)                        // Node 2 becomes a tester once libp2p has identified it.
	host.run("ip address add 192.168.1.12/24 dev lan") // A new local address starts a round.
	requireHomeAddress(network, 11)
}
