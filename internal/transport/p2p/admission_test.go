package p2p

import (
	"fmt"
	"testing"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/multiformats/go-multiaddr"
)

func TestOneHostCannotUseAllInboundSockets(t *testing.T) {
	resources := &startNode(t, 1, Config{}).resources
	var scopes []network.ConnManagementScope
	for _, host := range []struct {
		format        string
		expectedCount int
	}{
		{"/ip4/192.0.2.1/tcp/%d", int(resources.sockets.limit / 2)},
		{"/ip4/192.0.2.2/tcp/%d", maxSourceSocketCount},
		{"/ip6/2001:db8:1:%x::1/tcp/1", maxSourceSocketCount},
		{"/ip4/192.0.2.1/tcp/%d/p2p-circuit", maxTunnelStreamCount},
		{"/ip4/127.0.0.1/tcp/%d", int(resources.sockets.limit/2) - 2*maxSourceSocketCount - maxTunnelStreamCount},
	} {
		admittedCount := 0
		for index := range resources.sockets.limit {
			if scope, err := resources.OpenConnection(network.DirInbound, true, multiaddr.StringCast(fmt.Sprintf(host.format, index))); err == nil {
				scopes, admittedCount = append(scopes, scope), admittedCount+1
			}
		}
		if admittedCount != host.expectedCount {
			t.Errorf("%s got %d sockets, expected %d", host.format, admittedCount, host.expectedCount)
		}
	}
	for _, scope := range scopes {
		scope.Done()
		scope.Done() // libp2p does so after a failed handshake.
	}
	if usedCount := resources.sockets.used.Load(); usedCount != 0 || len(resources.sockets.heldCounts) != 0 {
		t.Errorf("%d sockets are in use by %v, expected none", usedCount, resources.sockets.heldCounts)
	}
}
