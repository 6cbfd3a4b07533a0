package p2p

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

func TestMessagesOfEverySizeArriveIntactInBothDirections(t *testing.T) {
	nodes := []*Transport{startNode(t, 1, Config{}), startNode(t, 2, Config{})}
	data := generateBytes(1, transport.MaxBodySize)
	var group sync.WaitGroup
	for index, node := range nodes {
		for _, headerSize := range []int{0, 40, maxChunkSize + 1, transport.MaxHeaderSize} {
			for sizeIndex, bodySize := range []int{0, 1, maxSmallSize, maxChunkSize, maxMediumSize + 1, transport.MaxBodySize} {
				request := transport.Message{Kind: uint8(sizeIndex), Header: data[7:][:headerSize], Body: data[:bodySize]}
				group.Go(func() {
					result := <-startTestCall(node, getPeer(nodes[1-index]), transport.Class(sizeIndex), request, testTimeout)
					if reply := result.reply; result.err != nil || reply.Kind != request.Kind || !bytes.Equal(reply.Header, request.Header) || !bytes.Equal(reply.Body, request.Body) {
						t.Errorf("echo of header size %d and body size %d differs, error %v", headerSize, bodySize, result.err)
					}
				})
			}
		}
	}
	group.Wait()
	for _, node := range nodes {
		waitUntil(t, "one connection remains", func() bool { return countConnections(node) == 1 })
		waitUntilBudgetIsFree(t, node)
	}
}

func TestReplyHasTheTimeOfItsDial(t *testing.T) {
	client, server := startNode(t, 1, Config{}), startNode(t, 2, Config{})
	for _, isFirst := range []bool{true, false} {
		startedAt := time.Now()
		result := <-startTestCall(client, getPeer(server), transport.ClassRead, transport.Message{}, testTimeout)
		if dialTime, elapsed := result.reply.DialTime, time.Since(startedAt); result.err != nil || (dialTime > 0) != isFirst || dialTime > elapsed {
			t.Errorf("DialTime is %v of %v with error %v, expected a positive part: %t", dialTime, elapsed, result.err, isFirst)
		}
	}
}

func TestPeerOfAnotherNetworkIsRejected(t *testing.T) {
	client, server := startNode(t, 1, Config{}), startNode(t, 2, Config{Network: identity.PublicKey{1}})
	err := callPeer(client, getPeer(server), testTimeout)
	expectIncompatibility(t, err, "another network")
	expectError(t, err, transport.ErrUnreachable)
}

func TestRestartedPeerIsReachedAgain(t *testing.T) {
	client, server := startNode(t, 1, Config{}), startNode(t, 2, Config{})
	peer := getPeer(server)
	expectError(t, callPeer(client, peer, testTimeout), nil)
	expectError(t, server.Close(), nil)
	for range 3 {
		expectError(t, callPeer(client, peer, testTimeout), transport.ErrUnreachable)
	}
	startNode(t, 2, Config{ListenAddresses: peer.Addresses})
	time.Sleep(redialDelay)
	expectError(t, callPeer(client, peer, testTimeout), nil)
}

func TestHandlerReceivesAuthenticatedSenderAndClass(t *testing.T) {
	client, server := startNode(t, 1, Config{}), startNode(t, 2, Config{})
	server.Serve(func(sender identity.PublicKey, class transport.Class, _ transport.Message) transport.Message {
		return transport.Message{Kind: uint8(class), Header: sender[:]}
	})
	result := <-startTestCall(client, getPeer(server), transport.ClassAudit, transport.Message{}, testTimeout)
	if result.reply.Kind != uint8(transport.ClassAudit) || !bytes.Equal(result.reply.Header, client.publicKey[:]) {
		t.Fatalf("result is %+v, expected class %d and sender %s", result, transport.ClassAudit, client.publicKey)
	}
	// The server needs no address to use the same connection.
	expectError(t, callPeer(server, transport.Peer{PublicKey: client.publicKey}, testTimeout), nil)
}

func TestInvalidCallsFail(t *testing.T) {
	client, server := startNode(t, 1, Config{}), getPeer(startNode(t, 2, Config{}))
	notServing := startNode(t, 3, Config{})
	notServing.handler.Store(nil)
	for _, testCase := range []struct {
		name     string
		peer     transport.Peer
		class    transport.Class
		request  transport.Message
		expected string
	}{
		{name: "another key at the address", peer: transport.Peer{PublicKey: deriveTestKey(4).Public(), Addresses: server.Addresses}, expected: "peer id mismatch"},
		{name: "malformed address", peer: transport.Peer{PublicKey: deriveTestKey(5).Public(), Addresses: []string{"localhost:1"}}, expected: "localhost:1"},
		{name: "no address", peer: transport.Peer{PublicKey: deriveTestKey(6).Public()}, expected: "no addresses"},
		{name: "peer without handler", peer: getPeer(notServing), expected: "still starting"},
		{name: "unknown class", peer: server, class: transport.ClassCount, expected: "traffic class 6"},
		{name: "oversized body", peer: server, request: transport.Message{Body: make([]byte, transport.MaxBodySize+1)}, expected: "4194305 bytes"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			err := (<-startTestCall(client, testCase.peer, testCase.class, testCase.request, testTimeout)).err
			if err == nil || !strings.Contains(err.Error(), testCase.expected) {
				t.Errorf("error is %v, expected it to contain %q", err, testCase.expected)
			}
		})
	}
}

func TestListeningOnUsedPortFails(t *testing.T) {
	addresses := startNode(t, 1, Config{}).GetAddresses()
	for _, natTraversal := range []bool{false, true} {
		_, err := New(Config{Key: deriveTestKey(2), ListenAddresses: addresses, NATTraversal: natTraversal})
		expectError(t, err, syscall.EADDRINUSE)
	}
}

func TestDeadPeerIsDialedOncePerRedialDelay(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	expectError(t, err, nil)
	defer listener.Close()
	var dialCount atomic.Int64
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			dialCount.Add(1)
			_ = conn.Close()
		}
	}()
	client := startNode(t, 1, Config{})
	peer := transport.Peer{PublicKey: deriveTestKey(2).Public(), Addresses: []string{fmt.Sprintf("/ip4/127.0.0.1/tcp/%d", listener.Addr().(*net.TCPAddr).Port)}}
	startTime := time.Now()
	for range 1000 {
		expectError(t, callPeer(client, peer, testTimeout), transport.ErrUnreachable)
	}
	if limit := int64(time.Since(startTime)/redialDelay) + 1; dialCount.Load() > limit {
		t.Errorf("%d dials, expected at most %d", dialCount.Load(), limit)
	}
	// A new address is dialed without delay.
	expectError(t, callPeer(client, getPeer(startNode(t, 2, Config{})), testTimeout), nil)
}

func TestFilterDropsOneDirection(t *testing.T) {
	for _, testCase := range []struct {
		name                               string
		isOnClient, isInbound, isDelivered bool
	}{
		{"client drops the request", true, false, false},
		{"server drops the request", false, true, false},
		{"server drops the reply", false, false, true},
		{"client drops the reply", true, true, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			client, server := startNode(t, 1, Config{}), startNode(t, 2, Config{})
			expectError(t, callPeer(client, getPeer(server), testTimeout), nil)
			var requestCount atomic.Int64
			server.Serve(func(identity.PublicKey, transport.Class, transport.Message) transport.Message {
				requestCount.Add(1)
				return transport.Message{}
			})
			filtered := server
			if testCase.isOnClient {
				filtered = client
			}
			filtered.SetFilter(func(identity.PublicKey) (bool, bool) { return testCase.isInbound, !testCase.isInbound })
			expectError(t, callPeer(client, getPeer(server), 2*time.Second), transport.ErrTimeout)
			if isDelivered := requestCount.Load() > 0; isDelivered != testCase.isDelivered {
				t.Errorf("request delivered: %t, expected %t", isDelivered, testCase.isDelivered)
			}
			filtered.SetFilter(nil)
			expectError(t, callPeer(client, getPeer(server), testTimeout), nil)
		})
	}
}

func TestFullClassRefusesOnlyItsOwnCalls(t *testing.T) {
	client, server := startNode(t, 1, Config{}), startNode(t, 2, Config{})
	release := blockHandler(t, server, transport.ClassAudit)
	startAudit := func(node *Transport) <-chan callResult {
		return startTestCall(node, getPeer(server), transport.ClassAudit, transport.Message{}, testTimeout)
	}
	var results []<-chan callResult
	for range maxPeerRequestCount {
		results = append(results, startAudit(client))
	}
	expectError(t, (<-startAudit(client)).err, transport.ErrOverloaded)
	waitUntilRequestCount(t, server, transport.ClassAudit, maxPeerRequestCount)
	expectError(t, callPeer(client, getPeer(server), testTimeout), nil)

	// After a restart the client's own count is 0, and the server refuses.
	expectError(t, client.Close(), nil)
	for _, result := range results {
		expectError(t, (<-result).err, transport.ErrUnreachable)
	}
	client = startNode(t, 1, Config{})
	expectError(t, (<-startAudit(client)).err, transport.ErrOverloaded)
	otherResult := startAudit(startNode(t, 3, Config{}))
	release()
	expectError(t, (<-otherResult).err, nil)
	waitUntilBudgetIsFree(t, server)
}

func TestTimedOutRequestsLeaveTheQueue(t *testing.T) {
	// At this limit, sending the requests would take much longer than testTimeout.
	client, server := startNode(t, 1, Config{UploadBytesPerSecond: 100_000}), startNode(t, 2, Config{})
	expectError(t, callPeer(client, getPeer(server), testTimeout), nil)
	request := transport.Message{Body: make([]byte, transport.MaxBodySize)}
	var results []<-chan callResult
	for range 8 {
		results = append(results, startTestCall(client, getPeer(server), transport.ClassHandoff, request, 300*time.Millisecond))
	}
	for _, result := range results {
		expectError(t, (<-result).err, transport.ErrTimeout)
	}
	waitUntilBudgetIsFree(t, server)
	if len(client.listConnections(func(c *connection) bool { return c.queue.backlogged == 0 })) != 1 {
		t.Error("expected one connection with an empty queue")
	}
}

func TestSmallMessagesOvertakeLargeOnesUnderUploadLimit(t *testing.T) {
	client, first, second := startNode(t, 1, Config{UploadBytesPerSecond: 100_000}), startNode(t, 2, Config{}), startNode(t, 3, Config{})
	large := startTestCall(client, getPeer(first), transport.ClassRead, transport.Message{Body: make([]byte, transport.MaxBodySize)}, time.Hour)
	waitUntilRequestCount(t, first, transport.ClassRead, 1)
	for _, server := range []*Transport{first, second} {
		for _, class := range []transport.Class{transport.ClassControl, transport.ClassRead, transport.ClassAudit} {
			expectError(t, (<-startTestCall(client, getPeer(server), class, transport.Message{Body: make([]byte, 1000)}, testTimeout)).err, nil)
		}
	}
	if len(large) > 0 {
		t.Errorf("the large request ended first, with error %v", (<-large).err)
	}
}

func TestEvictionSparesRecentConnectionsAndCallsInFlight(t *testing.T) {
	client := startNode(t, 0, Config{MaxConnections: 3})
	var servers []*Transport
	for index := range 4 {
		servers = append(servers, startNode(t, index+1, Config{}))
	}
	expectConnected := func(expected ...bool) {
		t.Helper()
		waitUntil(t, fmt.Sprint("the connected servers are ", expected), func() bool {
			return slices.EqualFunc(servers, expected, func(server *Transport, isExpected bool) bool {
				return client.IsConnected(server.publicKey) == isExpected && (countConnections(server) == 1) == isExpected
			})
		})
	}
	release := blockHandler(t, servers[0], transport.ClassWrite)
	inFlight := startTestCall(client, getPeer(servers[0]), transport.ClassWrite, transport.Message{}, testTimeout)
	waitUntilRequestCount(t, servers[0], transport.ClassWrite, 1)
	for _, index := range []int{1, 2, 1, 3} {
		expectError(t, callPeer(client, getPeer(servers[index]), testTimeout), nil)
	}
	expectConnected(true, true, false, true)
	client.sweep(readClock() + idleTimeout)
	expectConnected(true, false, false, false)
	release()
	expectError(t, (<-inFlight).err, nil)
}

// Simultaneous dials, eviction and timeouts in the middle of messages must cause no error other than the timeouts.
func TestCallsSurviveConnectionChurn(t *testing.T) {
	var nodes []*Transport
	for index := range 6 {
		nodes = append(nodes, startNode(t, index, Config{MaxConnections: 2}))
	}
	data := generateBytes(2, 1<<20)
	var group sync.WaitGroup
	for seed := range 12 {
		group.Go(func() {
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			for range 60 {
				indexes, timeout := random.Perm(len(nodes)), testTimeout
				if random.IntN(4) == 0 {
					timeout = time.Duration(random.IntN(3000)) * time.Microsecond
				}
				request := transport.Message{Body: data[random.IntN(1000):][:1<<random.IntN(20)]}
				result := <-startTestCall(nodes[indexes[0]], getPeer(nodes[indexes[1]]), transport.Class(random.IntN(2)), request, timeout)
				isExpectedTimeout := timeout != testTimeout && errors.Is(result.err, transport.ErrTimeout)
				if !isExpectedTimeout && !bytes.Equal(result.reply.Body, request.Body) {
					t.Errorf("echo of %d bytes differs, error %v", len(request.Body), result.err)
				}
			}
		})
	}
	group.Wait()
	for _, node := range nodes {
		waitUntilBudgetIsFree(t, node)
		waitUntil(t, "all peers are forgotten", func() bool {
			node.sweep(readClock() + idleTimeout)
			return len(node.listRemotes()) == 0 && node.resources.sockets.used.Load() == 0
		})
	}
}

func TestTimeoutTimerStopsWithTheLastCall(t *testing.T) {
	client, server := startNode(t, 0, Config{}), startNode(t, 1, Config{})
	expectError(t, callPeer(client, getPeer(server), time.Hour), nil)
	r := client.lockRemote(server.publicKey)
	defer r.mutex.Unlock()
	if r.timer.Stop() {
		t.Error("the timer is running although no call is in flight")
	}
}
