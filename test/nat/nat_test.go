//go:build linux

package nat

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/peer/p2p"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// publicNodeCount is the number of observers from which libp2p accepts an external address.
const publicNodeCount = 4

var checkReachable = command{Operation: operationCheckReachable}

// startPublicNodes starts the nodes with the indexes 1 to publicNodeCount, and waits until they are reachable.
func startPublicNodes(t *topology) (nodes []*process) {
	for index := 1; index <= publicNodeCount; index++ {
		nodes = append(nodes, t.startNode(t.addPublicHost(index), nodeConfig{Index: index, NATTraversal: true}))
		for target := 1; target < index; target++ {
			nodes[index-1].expectSuccess(buildEcho(target, 16))
		}
	}
	waitUntil(t, "the public nodes are reachable", func() bool {
		return !slices.ContainsFunc(nodes, func(node *process) bool { return node.execute(checkReachable).Error != "" })
	})
	return nodes
}

// joinNetwork starts a node, which is not reachable until a peer has confirmed it, and connects it to the public nodes.
func joinNetwork(t *topology, host namespace, config nodeConfig) *process {
	config.NATTraversal = true
	node := t.startNode(host, config)
	node.expectError(checkReachable, p2p.ErrNotReachable)
	for target := 1; target <= publicNodeCount; target++ {
		node.expectSuccess(buildEcho(target, 16))
	}
	return node
}

func waitUntilAdvertised(t *topology, node *process, index int, addressPart string) {
	waitUntil(t, fmt.Sprintf("node %d is reachable at %s", index, addressPart), func() bool {
		return node.execute(checkReachable).Error == "" &&
			slices.ContainsFunc(readMember(t.memberDirectory, index).Addresses, func(address string) bool { return strings.Contains(address, addressPart) })
	})
}

func TestHolePunchingReplacesTheRelay(t *testing.T) {
	network := newTopology(t)
	relays := startPublicNodes(network)
	firstHost, _ := network.addHome(11, portPreservingNAT)
	secondHost, _ := network.addHome(12, portPreservingNAT)
	first, second := joinNetwork(network, firstHost, nodeConfig{Index: 11}), joinNetwork(network, secondHost, nodeConfig{Index: 12})
	waitUntilAdvertised(network, first, 11, "/p2p-circuit")
	waitUntilAdvertised(network, second, 12, "/p2p-circuit")
	first.expectSuccess(buildEcho(12, 4096))
	waitUntil(t, "the homes are connected directly", func() bool { return firstHost.run("ss -Htn state established dst %s", getPublicIP(12)) != "" })
	for _, relay := range relays {
		relay.kill()
	}
	waitUntil(t, "a call succeeds without relays", func() bool { return first.execute(buildEcho(12, 16)).Error == "" })
	second.expectSuccess(buildEcho(11, transport.MaxBodySize))
}

func TestRelayCarriesRecordsThroughSymmetricNAT(t *testing.T) {
	network := newTopology(t)
	relays := startPublicNodes(network)
	firstHost, _ := network.addHome(11, symmetricNAT)
	secondHost, _ := network.addHome(12, symmetricNAT)
	first, second := joinNetwork(network, firstHost, nodeConfig{Index: 11}), joinNetwork(network, secondHost, nodeConfig{Index: 12})
	waitUntilAdvertised(network, first, 11, "/p2p-circuit")
	waitUntilAdvertised(network, second, 12, "/p2p-circuit")
	outcome := first.expectSuccess(command{Operation: operationEcho, Target: 12, Count: 8, Size: transport.MaxBodySize})
	t.Logf("8 echoes of 4 MiB through a relay took %v", outcome.Elapsed)

	withoutTraversal := network.startNode(network.addPublicHost(20), nodeConfig{Index: 20})
	withoutTraversal.expectSuccess(buildEcho(11, transport.MaxBodySize))

	lostCount := 0
	for index, relay := range relays {
		if strings.Contains(strings.Join(readMember(network.memberDirectory, 12).Addresses, " "), getPublicIP(index+1)+"/") && lostCount < 2 {
			relay.kill()
			lostCount++
		}
	}
	if lostCount == 0 {
		t.Fatal("node 12 advertises no relay")
	}
	waitUntil(t, "a call succeeds through another relay", func() bool { return first.execute(buildEcho(12, 4096)).Error == "" })
}

func TestPortMappingMakesNodeDirectlyReachable(t *testing.T) {
	network := newTopology(t)
	relays := startPublicNodes(network)
	host, router := network.addHome(11, symmetricNAT)
	router.startProcess(upnpServerVariable, getPublicIP(11))
	waitUntilAdvertised(network, joinNetwork(network, host, nodeConfig{Index: 11}), 11, fmt.Sprintf("/ip4/%s/", getPublicIP(11)))
	for _, relay := range relays {
		relay.kill()
	}
	network.startNode(network.addPublicHost(20), nodeConfig{Index: 20}).expectSuccess(buildEcho(11, transport.MaxBodySize))
}

func TestNodeWithoutRelayReportsThatItIsNotReachable(t *testing.T) {
	network := newTopology(t)
	startPublicNodes(network)
	memberHost, _ := network.addHome(11, portPreservingNAT)
	outsiderHost, _ := network.addHome(12, portPreservingNAT)
	// Relays refuse a node that is not a member. It starts first, so it has asked them by the time that the member has a relay.
	outsider := joinNetwork(network, outsiderHost, nodeConfig{Index: 12, IsUnlisted: true})
	waitUntil(t, "the error names the remedy", func() bool { return strings.Contains(outsider.execute(checkReachable).Error, "forward the TCP port") })
	waitUntilAdvertised(network, joinNetwork(network, memberHost, nodeConfig{Index: 11}), 11, "/p2p-circuit")
	outsider.expectError(checkReachable, p2p.ErrNotReachable)
}

func TestNodeOfPrivateNetworkCountsAsReachable(t *testing.T) {
	network := newTopology(t)
	host, _ := network.addHome(11, portPreservingNAT)
	first := network.startNode(host, nodeConfig{Index: 1, NATTraversal: true})
	first.expectError(checkReachable, p2p.ErrNotReachable)
	network.startNode(host, nodeConfig{Index: 2, ListenAddress: "/ip4/0.0.0.0/tcp/0"})
	waitUntil(t, "the node is reachable", func() bool { return first.execute(checkReachable).Error == "" })
}
