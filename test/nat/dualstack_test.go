//go:build linux

package nat

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestForwardedIPv4PortIsFoundThroughIPv6Connections(t *testing.T) {
	const observationTime = time.Minute // half the interval between two rounds of dial-backs
	network := newTopology(t)
	// Node 1 is the home's only peer, over IPv6. It has no connection to node 2, which has IPv4. 3fff::/20 is reserved for documentation.
	ipv6Host := network.addPublicHost(1)
	host, router := network.addHome(11, symmetricNAT)
	if output, err := ipv6Host.buildCommand("ip", "address", "add", "3fff::1/64", "dev", "wan", "nodad").CombinedOutput(); err != nil {
		t.Skipf("requires IPv6: %v: %s", err, output)
	}
	network.internet.run("ip link add ipv6 up master internet type veth peer name wan netns %s", host.name)
	host.run("ip link set wan up")
	host.run("ip address add 3fff::11/64 dev wan nodad")
	router.forwardPort(11, listenPort)
	network.startNode(ipv6Host, nodeConfig{Index: 1, NATTraversal: true, ListenAddress: fmt.Sprintf("/ip6/3fff::1/tcp/%d", listenPort)})
	network.startNode(network.addPublicHost(2), nodeConfig{Index: 2, NATTraversal: true})
	home := network.startNode(host, nodeConfig{Index: 11, NATTraversal: true})
	waitUntil(t, "a call succeeds", func() bool { return home.execute(buildEcho(1, 16)).Error == "" })

	requireAddress := func(index int) {
		address, startTime := fmt.Sprintf("/ip4/%s/tcp/%d", getPublicIP(index), listenPort), time.Now()
		isAdvertised := func() bool { return slices.Contains(readMember(network.memberDirectory, 11).Addresses, address) }
		waitUntil(t, address+" is advertised, or observationTime has passed", func() bool { return isAdvertised() || time.Since(startTime) > observationTime })
		if !isAdvertised() {
			t.Fatalf("the home advertises %v, expected %s", readMember(network.memberDirectory, 11).Addresses, address)
		}
	}
	requireAddress(11)
	router.run("ip address flush dev wan")
	router.run("ip address add %s/24 dev wan", getPublicIP(12))
	requireAddress(12)
}
