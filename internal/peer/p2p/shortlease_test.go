package p2p

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// startGatedProxy returns the multiaddress of a TCP proxy to target. A new connection carries nothing while gate is locked.
func startGatedProxy(t *testing.T, target string, gate *sync.Mutex) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	expectError(t, err, nil)
	t.Cleanup(func() { _ = listener.Close() })
	copyStream := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			gate.Lock()
			outbound, dialErr := new(net.Dialer).DialContext(t.Context(), "tcp", target)
			gate.Unlock()
			if dialErr != nil {
				_ = inbound.Close()
				continue
			}
			go copyStream(inbound, outbound)
			go copyStream(outbound, inbound)
		}
	}()
	return fmt.Sprintf("/ip4/127.0.0.1/tcp/%d", listener.Addr().(*net.TCPAddr).Port)
}

// A near peer gets a heartbeat connection only after a delay. If the link has filled by then, the handshake outlasts a short lease.
func TestKnownBugShortLeaseLapsesWhenALinkSaturates(t *testing.T) {
	const shortLease = 2 * stallCheckInterval
	config := Config{IsHeartbeat: func(kind uint8) bool { return kind == 1 }}
	caller, server := startNode(t, 1, config), startNode(t, 2, config)
	caller.getTCPState = func(*socket) (tcpState, bool) { return tcpState{minRoundTrip: minParallelRoundTrip / 10}, true }
	var port int
	_, err := fmt.Sscanf(server.GetAddresses()[0], "/ip4/127.0.0.1/tcp/%d", &port)
	expectError(t, err, nil)
	var handshakeGate sync.Mutex
	peer := transport.Peer{PublicKey: server.publicKey, Addresses: []string{startGatedProxy(t, fmt.Sprint("127.0.0.1:", port), &handshakeGate)}}
	heartbeat := transport.Message{Kind: 1}
	expectError(t, (<-startTestCall(caller, peer, transport.ClassWrite, transport.Message{Body: make([]byte, maxChunkSize)}, testTimeout)).err, nil)
	<-startTestCall(caller, peer, transport.ClassControl, heartbeat, shortLease)
	main := getCurrentConnection(caller, server.publicKey)
	waitUntil(t, "no heartbeat connection is being dialed", func() bool {
		main.remote.mutex.Lock()
		defer main.remote.mutex.Unlock()
		return main.remote.extraDialCounts[kindHeartbeat] == 0
	})

	main.socket.mutex.Lock() // The main connection sends nothing, as behind a full socket buffer.
	t.Cleanup(main.socket.mutex.Unlock)
	handshakeGate.Lock()
	results := startTestCall(caller, peer, transport.ClassControl, heartbeat, shortLease)
	symptom := (<-results).err
	handshakeGate.Unlock()
	if symptom != nil && !errors.Is(symptom, transport.ErrTimeout) {
		t.Fatalf("the heartbeat failed with %v, expected success or a timeout", symptom)
	}
	waitUntil(t, "a heartbeat is answered after the handshake", func() bool {
		return (<-startTestCall(caller, peer, transport.ClassControl, heartbeat, shortLease)).err == nil
	})
	knownbug.Expect(t, "K71", symptom)
}
