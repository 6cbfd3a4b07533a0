package p2p

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/multiformats/go-multiaddr"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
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

func TestKeysThatAreNotMembersCannotUseAllBuffers(t *testing.T) {
	const admittedCount = maxOutsiderBytes / transport.MaxBodySize
	var hasJoined atomic.Bool
	member, outsider, otherOutsider := startNode(t, 1, Config{}), startNode(t, 2, Config{}), startNode(t, 3, Config{})
	server := startNode(t, 4, Config{IsMember: func(key identity.PublicKey) bool {
		return key == member.publicKey || key == outsider.publicKey && hasJoined.Load()
	}})
	release := blockHandler(t, server, transport.ClassWrite)
	var results []<-chan callResult
	for range admittedCount {
		results = append(results, startTestCall(outsider, getPeer(server), transport.ClassWrite, transport.Message{Body: make([]byte, transport.MaxBodySize)}, testTimeout))
	}
	waitUntilRequestCount(t, server, transport.ClassWrite, admittedCount)
	expectError(t, callPeer(otherOutsider, getPeer(server), testTimeout), transport.ErrOverloaded)
	expectError(t, (<-startTestCall(otherOutsider, getPeer(server), transport.ClassControl, transport.Message{}, testTimeout)).err, nil)
	expectError(t, callPeer(member, getPeer(server), testTimeout), nil)

	hasJoined.Store(true)
	expectError(t, callPeer(outsider, getPeer(server), testTimeout), nil)
	expectError(t, callPeer(otherOutsider, getPeer(server), testTimeout), nil)
	release()
	for _, result := range results {
		expectError(t, (<-result).err, nil)
	}
	waitUntil(t, "the outsiders' total is free", func() bool { return server.budget.outsiderBytes.Load() == 0 })
}
