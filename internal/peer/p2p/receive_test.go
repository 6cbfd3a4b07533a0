package p2p

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// attachRawPeer gives node a connection without TLS, and returns it with the peer's end.
func attachRawPeer(node *Transport, index int) (*connection, net.Conn) {
	local, peer := net.Pipe()
	r := node.lockRemote(deriveTestKey(index).Public())
	defer r.mutex.Unlock()
	socket := newSocket(local)
	return node.startConnection(r, socket, socket, true, 0), peer
}

func encodeFrame(header frameHeader) []byte {
	return append(header.appendTo(nil), make([]byte, min(header.payloadSize, maxChunkSize))...)
}

func encodeRequestStart(class transport.Class, bodySize, payloadSize uint32) []byte {
	return encodeFrame(frameHeader{frameType: frameRequest, lane: selectLane(class, int(bodySize)), payloadSize: payloadSize, bodySize: bodySize, timeoutMillis: 60_000})
}

var malformedInputs = map[string][]byte{
	"unknown type":               encodeFrame(frameHeader{frameType: 200}),
	"unknown lane":               encodeFrame(frameHeader{frameType: frameAbort, lane: messageLaneCount}),
	"oversized body":             encodeRequestStart(0, transport.MaxBodySize+1, 1),
	"oversized header":           encodeFrame(frameHeader{frameType: frameRequest, lane: 2, headerSize: 1<<32 - 1}),
	"oversized chunk":            encodeRequestStart(0, transport.MaxBodySize, maxChunkSize+1),
	"chunk above message size":   encodeRequestStart(0, 10, 11),
	"large message, small lane":  encodeFrame(frameHeader{frameType: frameRequest, bodySize: maxSmallSize + 1}),
	"ping with payload":          encodeFrame(frameHeader{frameType: framePing, payloadSize: 1}),
	"continuation without start": encodeFrame(frameHeader{frameType: frameContinuation, payloadSize: 1}),
	"continuation past the end":  slices.Concat(encodeRequestStart(0, 10, 5), encodeFrame(frameHeader{frameType: frameContinuation, payloadSize: 6})),
	"two messages in one lane":   slices.Concat(encodeRequestStart(0, 10, 5), encodeRequestStart(0, 10, 5)),
}

func TestMalformedFrameClosesTheConnection(t *testing.T) {
	node := startNode(t, 1, Config{})
	for name, input := range malformedInputs {
		t.Run(name, func(t *testing.T) {
			c, peer := attachRawPeer(node, 2)
			_, _ = peer.Write(input)
			<-c.closed
			expectError(t, c.closeCause, errMalformedFrame)
			waitUntilBudgetIsFree(t, node)
		})
	}
}

func TestPeerThatNeverReadsIsDisconnected(t *testing.T) {
	c, peer := attachRawPeer(startNode(t, 1, Config{}), 2)
	_, _ = peer.Write(bytes.Repeat(encodeFrame(frameHeader{frameType: framePing}), 2*maxSignalBytes/frameHeaderSize))
	<-c.closed
	expectError(t, c.closeCause, errPeerNotReading)
}

func TestStalledPeersGiveUpTheTotalBudget(t *testing.T) {
	client, server := startNode(t, 1, Config{}), startNode(t, 2, Config{})
	const class = transport.ClassHandoff
	// Other peers hold all of the budget except two messages.
	otherBytes := maxTotalBytes[class] - 2*transport.MaxBodySize
	server.budget.reserve(class, 0, otherBytes)
	request := transport.Message{Body: make([]byte, transport.MaxBodySize)}

	notReading, peer := attachRawPeer(server, 3)
	_, _ = peer.Write(encodeRequestStart(class, transport.MaxBodySize, 0))
	_, _ = peer.Write(bytes.Repeat(encodeFrame(frameHeader{frameType: frameContinuation, lane: selectLargeLane(class), payloadSize: maxChunkSize}), transport.MaxBodySize/maxChunkSize))
	waitUntilRequestCount(t, server, class, 0)
	notSending, peer := attachRawPeer(server, 4)
	_, _ = peer.Write(encodeRequestStart(class, transport.MaxBodySize, 1))

	expectError(t, (<-startTestCall(client, getPeer(server), class, request, testTimeout)).err, transport.ErrOverloaded)
	expectError(t, (<-startTestCall(client, getPeer(server), class, transport.Message{Body: request.Body[:maxSmallSize]}, testTimeout)).err, nil)
	expectError(t, (<-startTestCall(client, getPeer(server), transport.ClassRead, request, testTimeout)).err, nil)

	server.closeStalledConnections(readClock() + 2*stallTimeout)
	for _, c := range []*connection{notReading, notSending} {
		<-c.closed
		expectError(t, c.closeCause, errStalled)
	}
	waitUntil(t, "a large request succeeds", func() bool { return (<-startTestCall(client, getPeer(server), class, request, testTimeout)).err == nil })
	server.budget.release(class, 0, otherBytes)
	waitUntilBudgetIsFree(t, server)
}

// FuzzReceive checks that no input crashes or blocks a node, or leaves a part of the budget in use.
func FuzzReceive(f *testing.F) {
	for _, input := range malformedInputs {
		f.Add(input[:min(len(input), 200)])
	}
	yamuxOpenStream := []byte{0, 1, 0, 1, 0, 0, 0, 1, 0, 0, 0, 0}
	f.Add(slices.Concat(encodeRequestStart(1, 10, 5), encodeFrame(frameHeader{frameType: frameContinuation, lane: 3, payloadSize: 5}),
		encodeRequestStart(2, 10, 5), encodeFrame(frameHeader{frameType: frameAbort, lane: 6}),
		frameHeader{frameType: frameTunnel, payloadSize: 12}.appendTo(nil), yamuxOpenStream,
		encodeFrame(frameHeader{frameType: frameReply}), encodeFrame(frameHeader{frameType: frameRefusal}), encodeFrame(frameHeader{frameType: frameGoAway})))
	node := startNode(f, 1, Config{})
	f.Fuzz(func(t *testing.T, input []byte) {
		c, peer := attachRawPeer(node, 2)
		go func() { _, _ = io.Copy(io.Discard, peer) }()
		_, _ = peer.Write(input)
		_ = peer.Close()
		<-c.closed
		waitUntilBudgetIsFree(t, node)
	})
}
