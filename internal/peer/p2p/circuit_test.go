package p2p

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/client"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/relay"
	"github.com/multiformats/go-multiaddr"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// startStreamNode starts a node that admits streams and circuits, but runs no port mapping and no dial-backs.
func startStreamNode(t *testing.T, index int) (*Transport, host.Host) {
	node, circuitAddress := startNode(t, index, Config{}), multiaddr.StringCast("/p2p-circuit")
	node.config.NATTraversal = true
	circuits := node.swarm.TransportForListening(circuitAddress).(circuitTransport)
	circuits.Start()
	expectError(t, node.swarm.AddListenAddr(circuitAddress), nil)
	return node, circuits.host
}

// startRelayedPair returns two nodes with reservations at two relays, and the second's addresses through those.
func startRelayedPair(t *testing.T, options ...func(*Transport)) (caller *Transport, callee transport.Peer, relays map[identity.PublicKey]*Transport) {
	caller, callerHost := startStreamNode(t, 1)
	for _, applyOption := range options {
		applyOption(caller)
	}
	calleeNode, calleeHost := startStreamNode(t, 2)
	callee, relays = transport.Peer{PublicKey: calleeNode.publicKey}, map[identity.PublicKey]*Transport{}
	for index := range 2 {
		server, serverHost := startStreamNode(t, 3+index)
		service, err := relay.New(serverHost, relay.WithResources(relayResources))
		expectError(t, err, nil)
		t.Cleanup(func() { _ = service.Close() })
		for node, nodeHost := range map[*Transport]host.Host{caller: callerHost, calleeNode: calleeHost} {
			expectError(t, callPeer(node, getPeer(server), testTimeout), nil)
			_, err = client.Reserve(t.Context(), nodeHost, peer.AddrInfo{ID: serverHost.ID()})
			expectError(t, err, nil)
		}
		callee.Addresses, relays[server.publicKey] = append(callee.Addresses, FormatPeer(getPeer(server))[0]+"/p2p-circuit"), server
	}
	return caller, callee, relays
}

// pauseNode keeps node from answering or forwarding, while its kernel still acknowledges.
func pauseNode(t *testing.T, node *Transport) {
	for _, r := range node.listRemotes() {
		r.mutex.Lock()
		t.Cleanup(r.mutex.Unlock)
	}
}

func getCurrentConnection(node *Transport, key identity.PublicKey) *connection {
	r := node.lockRemote(key)
	defer r.mutex.Unlock()
	return r.current
}

func TestIdleCircuitThroughPausedRelayIsReplaced(t *testing.T) {
	t.Parallel()
	caller, callee, relays := startRelayedPair(t)
	expectError(t, callPeer(caller, callee, testTimeout), nil)
	relayKey, _ := extractRelayKey(getCurrentConnection(caller, callee.PublicKey).address)
	pauseNode(t, relays[relayKey])
	waitUntil(t, "the relay is silent", func() bool { return caller.isSilentRelay(relayKey) && !caller.IsConnected(callee.PublicKey) })
	expectError(t, callPeer(caller, callee, testTimeout), nil)
}

func TestDialDoesNotWaitForPausedRelay(t *testing.T) {
	t.Parallel()
	caller, callee, relays := startRelayedPair(t)
	pausedKey, _ := extractRelayKey(multiaddr.StringCast(callee.Addresses[0]))
	pauseNode(t, relays[pausedKey])
	isDialing := func() bool { return getCurrentConnection(caller, pausedKey).streamCount.Load() > 0 }
	waitUntil(t, "the reservation's stream is closed", func() bool { return !isDialing() })
	first := startTestCall(caller, transport.Peer{PublicKey: callee.PublicKey, Addresses: callee.Addresses[:1]}, transport.ClassRead, transport.Message{}, testTimeout)
	waitUntil(t, "the paused relay is asked", isDialing)
	// The negotiation with the paused relay times out after client.DialRelayTimeout.
	expectError(t, callPeer(caller, callee, client.DialRelayTimeout*4/5), nil)
	expectError(t, (<-first).err, nil)
}

func TestSilentCircuitIsRetired(t *testing.T) {
	caller, callee, _ := startRelayedPair(t)
	expectError(t, callPeer(caller, callee, testTimeout), nil)
	c := getCurrentConnection(caller, callee.PublicKey)
	c.remote.mutex.Lock() // No ping is sent meanwhile, so none is answered.
	defer c.remote.mutex.Unlock()
	c.callCount++
	pingAt := readClock() + time.Second
	for _, elapsed := range []time.Duration{0, acknowledgementTimeout, acknowledgementTimeout + 1} {
		if c.remote.retireStalledLocked(pingAt + elapsed); c.isRetired.Load() != (elapsed > acknowledgementTimeout) {
			t.Errorf("isRetired is %t at %v after the ping, expected true only after %v", c.isRetired.Load(), elapsed, acknowledgementTimeout)
		}
	}
}

func TestExhaustedStreamWindowsEndNoConnection(t *testing.T) {
	const echoProtocol = "/echo"
	caller, callerHost := startStreamNode(t, 1)
	server, serverHost := startStreamNode(t, 2)
	serverHost.SetStreamHandler(echoProtocol, func(stream network.Stream) { _, _ = io.Copy(stream, stream) })
	expectError(t, callPeer(caller, getPeer(server), testTimeout), nil)
	c := getCurrentConnection(caller, server.publicKey)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	openStream := func() error {
		_, err := callerHost.NewStream(ctx, serverHost.ID(), echoProtocol)
		return err
	}
	server.resources.windowGrowth.used.Store(maxWindowGrowthBytes)
	for range freeTunnelStreamCount + 1 {
		expectError(t, openStream(), nil)
	}
	server.resources.memberWindows.used.Add(maxMemberWindowBytes)
	expectError(t, openStream(), network.ErrReset)
	server.resources.memberWindows.used.Add(-maxMemberWindowBytes)
	expectError(t, openStream(), nil)
	if c.isRetired.Load() {
		t.Error("the connection has ended, expected only the stream to be refused")
	}
}

func TestCircuitsLeaveStreamWindowsFree(t *testing.T) {
	for _, testCase := range []struct {
		isFromMember bool
		windowBytes  int64
		streamCount  int
		expected     bool
	}{
		{true, maxMemberWindowBytes / 2, relayResources.MaxCircuits - 1, true},
		{true, maxMemberWindowBytes / 8 * 7, 0, false},
		{false, 0, 0, true},
		{false, maxMemberWindowBytes / 2, 0, false},
		{false, 0, relayResources.MaxCircuits / 2, false},
	} {
		if actual := isCircuitAllowed(testCase.isFromMember, testCase.windowBytes, testCase.streamCount); actual != testCase.expected {
			t.Errorf("%+v: isCircuitAllowed is %t", testCase, actual)
		}
	}
}
