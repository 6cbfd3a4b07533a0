//go:build linux

package nat

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/peer/p2p"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

const (
	// neighborCount is the number of members that share a group with one node on 32 rings.
	neighborCount      = 382
	firstNeighborIndex = 2000
)

var relayedHomeCount = flag.Int("nat.homes", 1, "number of homes, up to 32, that share the relays in TestRelayedNodeGetsACircuitFromEachNeighbor")

// echoFromNeighbors starts neighborCount members. Each has request echoed by c.Count nodes from c.Target on, and stays connected.
func (c command) echoFromNeighbors(config nodeConfig, request transport.Message) error {
	const concurrency = 16
	return runConcurrently(concurrency, func(taskIndex int) error {
		for index := taskIndex; index < neighborCount; index += concurrency {
			neighbor, err := p2p.New(p2p.Config{Key: deriveKey(firstNeighborIndex + index)})
			for offset := 0; offset < c.Count && err == nil; offset++ {
				err = c.send(neighbor, readMember(config.MemberDirectory, c.Target+offset), c.Class, request)
			}
			if err != nil {
				return fmt.Errorf("neighbor %d: %w", index, err)
			}
		}
		return nil
	})
}

func TestRelayedNodeGetsACircuitFromEachNeighbor(t *testing.T) {
	const firstHomeIndex = 11
	network := newTopology(t)
	for index := range neighborCount {
		nodeConfig{Index: firstNeighborIndex + index, MemberDirectory: network.memberDirectory}.publishAddresses(nil)
	}
	var relays []*process
	for index := 1; index <= 2; index++ {
		relays = append(relays, network.startNode(network.addPublicHost(index), nodeConfig{Index: index, NATTraversal: true}))
	}
	host, router := network.addHome(firstHomeIndex, symmetricNAT)
	router.run("nft insert rule ip router input iifname wan meta l4proto tcp reject with tcp reset") // Dial-backs then fail at once.
	for index := firstHomeIndex; index < firstHomeIndex+*relayedHomeCount; index++ {
		config := nodeConfig{Index: index, NATTraversal: true, ListenAddress: fmt.Sprintf("/ip4/0.0.0.0/tcp/%d", listenPort+index)}
		network.startNode(host, config).expectSuccess(buildEcho(1, 16))
	}
	for index := firstHomeIndex; index < firstHomeIndex+*relayedHomeCount; index++ {
		waitUntil(t, "the home has both relays", func() bool {
			return strings.Count(strings.Join(readMember(network.memberDirectory, index).Addresses, " "), "/p2p-circuit") == 2
		})
	}
	neighbors := network.startNode(network.addPublicHost(100), nodeConfig{Index: 100})
	outcome := neighbors.expectSuccess(command{Operation: operationEchoFromNeighbors, Target: firstHomeIndex, Count: *relayedHomeCount, Size: 4096})
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", relays[0].Process.Pid))
	t.Logf("%d circuits took %v, and the first relay has %s", neighborCount**relayedHomeCount, outcome.Elapsed, regexp.MustCompile(`VmRSS.*`).Find(status))
}
