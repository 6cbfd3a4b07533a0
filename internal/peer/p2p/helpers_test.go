package p2p

import (
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

const (
	testTimeout     = 30 * time.Second
	loopbackAddress = "/ip4/127.0.0.1/tcp/0"
)

func deriveTestKey(index int) identity.PrivateKey {
	return identity.DeriveKey(identity.Seed{byte(index), byte(index >> 8)})
}

func echoRequest(_ identity.PublicKey, _ transport.Class, request transport.Message) transport.Message {
	return request
}

// startNode starts an echo server with the key of index.
func startNode(t testing.TB, index int, config Config) *Transport {
	t.Helper()
	config.Key = deriveTestKey(index)
	if config.ListenAddresses == nil {
		config.ListenAddresses = []string{loopbackAddress}
	}
	node, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = node.Close() })
	node.Serve(echoRequest)
	return node
}

func getPeer(node *Transport) transport.Peer {
	return transport.Peer{PublicKey: node.publicKey, Addresses: node.GetAddresses()}
}

type callResult struct {
	reply transport.Message
	err   error
}

func startTestCall(node *Transport, peer transport.Peer, class transport.Class, request transport.Message, timeout time.Duration) <-chan callResult {
	results := make(chan callResult, 1)
	node.Call(peer, class, request, timeout, func(reply transport.Message, err error) { results <- callResult{reply, err} })
	return results
}

func callPeer(node *Transport, peer transport.Peer, timeout time.Duration) error {
	return (<-startTestCall(node, peer, transport.ClassRead, transport.Message{Header: []byte("request")}, timeout)).err
}

func expectError(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func generateBytes(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func countConnections(node *Transport) int {
	return len(node.listConnections(func(*connection) bool { return true }))
}

func waitUntilBudgetIsFree(t testing.TB, node *Transport) {
	t.Helper()
	waitUntil(t, "the inbound budget is free", func() bool {
		node.budget.mutex.Lock()
		defer node.budget.mutex.Unlock()
		return node.budget.bytes == 0 && node.budget.requestCounts == [transport.ClassCount]int{}
	})
}

// blockHandler makes node's handler wait, for requests of class, until the returned function is called.
func blockHandler(t testing.TB, node *Transport, class transport.Class) (release func()) {
	released := make(chan struct{})
	node.Serve(func(_ identity.PublicKey, requestClass transport.Class, request transport.Message) transport.Message {
		if requestClass == class {
			<-released
		}
		return request
	})
	release = sync.OnceFunc(func() { close(released) })
	t.Cleanup(release)
	return release
}

func waitUntilRequestCount(t testing.TB, node *Transport, class transport.Class, expected int) {
	t.Helper()
	waitUntil(t, "the requests have arrived", func() bool {
		node.budget.mutex.Lock()
		defer node.budget.mutex.Unlock()
		return node.budget.requestCounts[class] == expected
	})
}
