package p2p

import (
	"bytes"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

func startBulkCall(node *Transport, peer transport.Peer, connectionCount int) <-chan callResult {
	return startTestCall(node, peer, transport.ClassHandoff, transport.Message{Body: generateBytes(1, 100_000), ExtraConnectionCount: connectionCount}, testTimeout)
}

func expectBulkReply(t *testing.T, results <-chan callResult) {
	t.Helper()
	if result := <-results; result.err != nil || !bytes.Equal(result.reply.Body, generateBytes(1, 100_000)) {
		t.Fatalf("the reply has %d bytes and the error %v, expected the request's 100000 bytes", len(result.reply.Body), result.err)
	}
}

func waitUntilConnectionCount(t *testing.T, expected int, nodes ...*Transport) {
	t.Helper()
	waitUntil(t, "each node has the expected connections", func() bool {
		return !slices.ContainsFunc(nodes, func(node *Transport) bool { return countConnections(node) != expected })
	})
}

func TestBulkCallsAreSpreadOverConnectionsOfTheirOwn(t *testing.T) {
	client, server := startNode(t, 1, Config{}), startNode(t, 2, Config{})
	expectError(t, callPeer(server, getPeer(client), testTimeout), nil)
	waitUntil(t, "the client has adopted the connection", func() bool { return client.IsConnected(server.publicKey) })
	expectBulkReply(t, startBulkCall(client, getPeer(server), 100))
	waitUntilConnectionCount(t, 1+transport.MaxExtraConnectionCount, client, server)

	release := blockHandler(t, server, transport.ClassHandoff)
	var pending []<-chan callResult
	for range 2 * transport.MaxExtraConnectionCount {
		pending = append(pending, startBulkCall(client, getPeer(server), 1))
	}
	if uneven := client.listConnections(func(c *connection) bool {
		return c.kind == kindBulk && c.callCount != 2 || c.kind == kindMain && c.callCount != 0
	}); len(uneven) > 0 {
		t.Errorf("%d connections have other loads than 2 calls on each bulk connection and none on the main one", len(uneven))
	}
	client.sweep(readClock() + 2*bulkIdleTimeout)
	release()
	for _, results := range pending {
		expectBulkReply(t, results)
	}
	if count := countConnections(client); count != 1+transport.MaxExtraConnectionCount {
		t.Errorf("%d connections have survived a sweep while they were busy, expected all", count)
	}
	client.sweep(readClock() + 2*bulkIdleTimeout)
	waitUntilConnectionCount(t, 1, client, server)
	waitUntil(t, "the sockets are released", func() bool {
		return client.resources.extraSockets[kindBulk].used.Load() == 0 && server.resources.sockets.used.Load() == 0
	})
}

func TestBulkConnectionDoesNotReplaceTheMainOne(t *testing.T) {
	client, server := startNode(t, 1, Config{}), startNode(t, 2, Config{})
	expectError(t, callPeer(client, getPeer(server), testTimeout), nil)
	expectBulkReply(t, startBulkCall(client, getPeer(server), 1))
	waitUntil(t, "the server's swarm has accepted the bulk connection", func() bool {
		return len(server.listConnections(func(c *connection) bool { return c.isHidden.Load() })) == 1
	})
	client.listConnections(func(c *connection) bool { return c.kind == kindMain })[0].retire()
	waitUntilConnectionCount(t, 1, client, server)
	expectError(t, callPeer(server, getPeer(client), testTimeout), nil)
	waitUntilConnectionCount(t, 2, client, server)
	expectError(t, client.Close(), nil)
	waitUntilConnectionCount(t, 0, client, server)
}

func TestBulkCallsUseTheMainConnectionToAPeerThatAcceptsNoOther(t *testing.T) {
	client, server := startNode(t, 1, Config{}), startNode(t, 2, Config{ListenAddresses: []string{}})
	expectError(t, callPeer(server, getPeer(client), testTimeout), nil)
	waitUntil(t, "the client has adopted the connection", func() bool { return client.IsConnected(server.publicKey) })
	for range 3 {
		expectBulkReply(t, startBulkCall(client, getPeer(server), 4))
	}
	waitUntil(t, "the sockets are released", func() bool { return client.resources.extraSockets[kindBulk].used.Load() == 0 })
}
