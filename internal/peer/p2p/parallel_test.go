package p2p

import (
	"runtime"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// startDistantNode starts a node whose kernel seems to report long round trips.
func startDistantNode(t *testing.T, index int, config Config) *Transport {
	node := startNode(t, index, config)
	node.getTCPState = func(*socket) (tcpState, bool) {
		return tcpState{congestionWindow: initialWindow, minRoundTrip: minParallelRoundTrip}, true
	}
	return node
}

func startParallelCall(node, peer *Transport, extraCount int) <-chan callResult {
	return startTestCall(node, getPeer(peer), transport.ClassRead, transport.Message{ExtraConnectionCount: extraCount}, testTimeout)
}

// connectInParallel returns once server, which has no other peer, has a main connection and extraCount parallel ones from client.
func connectInParallel(t *testing.T, client, server *Transport, extraCount int) {
	t.Helper()
	expectedCount := countConnections(client) + 1 + extraCount
	expectError(t, callPeer(client, getPeer(server), testTimeout), nil)
	expectError(t, (<-startParallelCall(client, server, extraCount)).err, nil)
	waitUntilConnectionCount(t, 1+extraCount, server)
	waitUntilConnectionCount(t, expectedCount, client)
	waitUntil(t, "the server has adopted the main connection", func() bool { return server.IsConnected(client.publicKey) })
}

func TestBothEndsSpreadCallsOverTheSameParallelConnections(t *testing.T) {
	const usedCount = 3
	client, server := startDistantNode(t, 1, Config{}), startDistantNode(t, 2, Config{})
	connectInParallel(t, client, server, usedCount)
	for _, pair := range [][2]*Transport{{client, server}, {server, client}} {
		caller, release := pair[0], blockHandler(t, pair[1], transport.ClassRead)
		var pending []<-chan callResult
		for range 2 * usedCount {
			pending = append(pending, startParallelCall(caller, pair[1], usedCount))
		}
		if count := len(caller.listConnections(func(c *connection) bool { return c.kind == kindParallel && c.callCount == 2 })); count != usedCount {
			t.Errorf("%d parallel connections have 2 calls, expected %d", count, usedCount)
		}
		release()
		for _, results := range pending {
			expectError(t, (<-results).err, nil)
		}
	}
	if server.hasDialedParallel() {
		t.Error("the server has dialed parallel connections besides the client's")
	}
}

func TestBulkCallsAvoidParallelConnections(t *testing.T) {
	client, server := startDistantNode(t, 1, Config{}), startDistantNode(t, 2, Config{})
	connectInParallel(t, client, server, 2)
	release := blockHandler(t, server, transport.ClassHandoff)
	results := startBulkCall(client, getPeer(server), 2)
	if used := client.listConnections(func(c *connection) bool { return c.kind == kindParallel && c.callCount > 0 }); len(used) > 0 {
		t.Error("a hand-off call is on a parallel connection")
	}
	release()
	expectBulkReply(t, results)
	waitUntilConnectionCount(t, 5, client, server)
}

func TestParallelConnectionsLastWhileTheNodeHasRequests(t *testing.T) {
	client, older, newer := startDistantNode(t, 1, Config{MaxConnections: 3}), startDistantNode(t, 2, Config{}), startDistantNode(t, 3, Config{})
	connectInParallel(t, client, older, 3)
	connectInParallel(t, client, newer, 3)
	client.sweep(readClock() + 2*bulkIdleTimeout)
	waitUntilConnectionCount(t, 1, older)
	if retired := newer.listConnections(func(c *connection) bool { return c.isRetired.Load() }); len(retired) > 0 || countConnections(newer) != 4 {
		t.Errorf("the most recently used peer has %d connections, of which %d are retired, expected 4 and 0", countConnections(newer), len(retired))
	}
	for range maxIdleSweepCount {
		client.sweep(readClock())
	}
	waitUntilConnectionCount(t, 1, older, newer)
	waitUntil(t, "the sockets are released", func() bool { return !client.hasDialedParallel() })
}

func TestParallelConnectionWithASmallWindowIsReplaced(t *testing.T) {
	client, server := startDistantNode(t, 1, Config{}), startNode(t, 2, Config{})
	server.getTCPState = func(*socket) (tcpState, bool) {
		return tcpState{congestionWindow: initialWindow - 1, minRoundTrip: minParallelRoundTrip}, true
	}
	connectInParallel(t, client, server, 2)
	server.sweep(readClock())
	waitUntilConnectionCount(t, 1, client, server)
	expectError(t, (<-startParallelCall(client, server, 2)).err, nil)
	waitUntilConnectionCount(t, 3, client, server)
}

func TestNearPeerGetsNoParallelConnection(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports the round trip")
	}
	client, server := startNode(t, 1, Config{}), startNode(t, 2, Config{})
	for range 2 {
		expectError(t, (<-startParallelCall(client, server, 2)).err, nil)
	}
	if client.hasDialedParallel() {
		t.Error("the client has dialed parallel connections on loopback")
	}
}
