//go:build linux

package nat

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

func TestDialableNodeJoinsFoundersWithoutNATTraversal(t *testing.T) {
	network := newTopology(t)
	var founders []*wholeNode
	for index := 1; index <= 7; index++ {
		founders = append(founders, &wholeNode{host: network.addPublicHost(index), index: index, initFlags: []string{"--nat-traversal=false"}})
	}
	joiner := &wholeNode{host: network.addPublicHost(8), index: 8}
	joiner.host.run(`nft add table ip firewall ; add chain ip firewall input { type filter hook input priority 0 ; } ;
		add rule ip firewall input tcp dport %d counter reject with tcp reset`, defaultPeerPort)
	foundNetwork(network, founders, joiner)
	waitUntilServing(network, founders, 0)
	joiner.start()
	// An earlier round of 3 dials has ended by then.
	const minDialCount = 7
	waitUntil(t, "founders have tried to dial the joiner", func() bool {
		var dialCount int
		_, counters, _ := strings.Cut(joiner.host.run("nft list table ip firewall"), "packets ")
		_, err := fmt.Sscan(counters, &dialCount)
		return err == nil && dialCount >= minDialCount
	})
	if state := joiner.getStatus().State; state != identity.StateJoining {
		t.Fatalf("the node behind a firewall is %v, expected %v", state, identity.StateJoining)
	}
	joiner.host.run("nft delete table ip firewall")
	waitUntil(t, "the joiner is active", func() bool { return joiner.getStatus().State == identity.StateActive })
}
