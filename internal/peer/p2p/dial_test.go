package p2p

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// startSilentListener returns the address of a listener that accepts connections and never answers, like the kernel of a paused peer.
func startSilentListener(t *testing.T, acceptedCount *atomic.Int64) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			defer conn.Close()
			acceptedCount.Add(1)
		}
	}()
	address, err := manet.FromNetAddr(listener.Addr())
	if err != nil {
		t.Fatal(err)
	}
	return address.String()
}

func TestReadDoesNotWaitForDialsToSilentNeighbors(t *testing.T) {
	const silentCount = 400
	var acceptedCount, failedCount atomic.Int64
	client, server, address := startNode(t, 0, Config{}), startNode(t, 1, Config{}), startSilentListener(t, &acceptedCount)
	for index := range silentCount {
		peer := transport.Peer{PublicKey: deriveTestKey(2 + index).Public(), Addresses: []string{address}}
		client.Call(peer, transport.ClassRepair, transport.Message{}, testTimeout, func(transport.Message, error) { failedCount.Add(1) })
	}
	waitUntil(t, "libp2p's default limit of dials is reached", func() bool { return acceptedCount.Load() >= swarm.ConcurrentFdDials })
	if err := callPeer(client, getPeer(server), testTimeout); err != nil {
		t.Fatal(err)
	}
	if count := failedCount.Load(); count > 0 {
		t.Errorf("the read was answered after %d of %d dials had timed out, expected before the first", count, silentCount)
	}
}
