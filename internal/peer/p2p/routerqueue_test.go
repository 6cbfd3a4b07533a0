package p2p

import (
	"testing"
	"time"
)

func TestCircuitKeepsItsWindowBehindARouterQueue(t *testing.T) {
	const delay = 900 * time.Millisecond
	for _, routerDelay := range []time.Duration{0, delay} {
		caller, callee, _ := startRelayedPair(t, func(node *Transport) {
			node.getTCPState = func(s *socket) (state tcpState, isKnown bool) {
				s.useDescriptor(func(int) {
					state, isKnown = tcpState{congestionWindow: 1000, segmentSize: 1448, roundTrip: routerDelay}, true
				})
				return state, isKnown
			}
		})
		expectError(t, callPeer(caller, callee, testTimeout), nil)
		c, now := getCurrentConnection(caller, callee.PublicKey), readClock()
		c.remote.mutex.Lock()
		// The copy has no writer, so its signals stay queued.
		circuit := receiver{connection: &connection{
			transport: caller, remote: c.remote, socket: c.socket, isRelayed: c.isRelayed, address: c.address, isWriting: true,
			window: sendWindow{size: initialSendWindow, unacknowledgedBytes: initialSendWindow},
		}}
		c.remote.mutex.Unlock()
		header := frameHeader{bodySize: initialSendWindow, sentAtMillis: uint32(now.Milliseconds()), timeoutMillis: uint32(delay.Milliseconds())}
		circuit.receiveAcknowledgement(header, now+delay)
		if hasShrunk := circuit.window.size < initialSendWindow; hasShrunk != (routerDelay == 0) {
			t.Errorf("hasShrunk is %t with %v of %v in the router, expected true only without a router queue", hasShrunk, routerDelay, delay)
		}
		circuit.delays.estimateDelay(header.sentAtMillis, now)
		circuit.receiveCheckpoint(header, now+delay)
		acknowledgement, err := parseFrameHeader((*[frameHeaderSize]byte)(circuit.signals))
		expectError(t, err, nil)
		if reported := time.Duration(acknowledgement.timeoutMillis) * time.Millisecond; (reported > targetCircuitDelay) != (routerDelay == 0) {
			t.Errorf("%v is reported with %v of %v in the router, expected over %v only without a router queue", reported, routerDelay, delay, targetCircuitDelay)
		}
	}
}
