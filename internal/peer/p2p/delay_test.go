package p2p

import (
	"io"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

func TestEstimateDelay(t *testing.T) {
	const day = 24 * time.Hour
	const firstSentAtMillis = math.MaxUint32 - 500 // The sender's clock wraps around.
	var estimator delayEstimator
	for _, message := range []struct {
		name                         string
		sentAt, receivedAt, expected time.Duration
	}{
		{"first message", 0, 3 * time.Second, 0},
		{"faster message", 9 * time.Second, 10 * time.Second, 0},
		{"pause of the receiver", 10 * time.Second, 70 * time.Second, 59*time.Second - 60*time.Millisecond},
		{"after the pause", 70 * time.Second, 71 * time.Second, 0},
		{"slow clock of the sender", day - day/2000, day, 0},
		{"fast clock of the sender", 2*day + day/2000, 2 * day, 0},
	} {
		if actual := estimator.estimateDelay(firstSentAtMillis+uint32(message.sentAt.Milliseconds()), message.receivedAt); actual != message.expected {
			t.Errorf("%s: delay %v, expected %v", message.name, actual, message.expected)
		}
	}
}

func TestExpiredRequestIsNotHandled(t *testing.T) {
	node := startNode(t, 1, Config{})
	var handledCount atomic.Int32
	node.Serve(func(identity.PublicKey, transport.Class, transport.Message) transport.Message {
		handledCount.Add(1)
		return transport.Message{}
	})
	_, peer := attachRawPeer(node, 2)
	expectError(t, peer.SetDeadline(time.Now().Add(testTimeout)), nil)
	const hourMillis = 3_600_000
	for _, request := range []struct {
		name                        string
		sentAtMillis, timeoutMillis uint32
		expected                    frameType
	}{
		{"first request", 5 * hourMillis, hourMillis, frameReply},
		{"delay above the timeout", 3 * hourMillis, hourMillis, frameRefusal},
		{"delay below the timeout", 3 * hourMillis, 3 * hourMillis, frameReply},
	} {
		_, err := peer.Write(encodeFrame(frameHeader{frameType: frameRequest, sentAtMillis: request.sentAtMillis, timeoutMillis: request.timeoutMillis}))
		expectError(t, err, nil)
		var encoded [frameHeaderSize]byte
		_, err = io.ReadFull(peer, encoded[:])
		expectError(t, err, nil)
		if answer, _ := parseFrameHeader(&encoded); answer.frameType != request.expected {
			t.Fatalf("%s: answer of type %d, expected %d", request.name, answer.frameType, request.expected)
		}
	}
	if count := handledCount.Load(); count != 2 {
		t.Errorf("%d requests were handled, expected 2", count)
	}
	waitUntilBudgetIsFree(t, node)
}

func TestCallThatOnlySeemsExpiredReplacesTheConnection(t *testing.T) {
	caller, server := startNode(t, 1, Config{}), startNode(t, 2, Config{})
	blockHandler(t, server, transport.ClassWrite)
	result := startTestCall(caller, getPeer(server), transport.ClassWrite, transport.Message{}, 2*testTimeout)
	waitUntilRequestCount(t, server, transport.ClassWrite, 1)
	first := getCurrentConnection(caller, server.publicKey)
	server.listConnections(func(*connection) bool { return true })[0].sendSignal(frameHeader{frameType: frameRefusal, kind: refusalExpired, callID: 1})
	expectError(t, (<-result).err, transport.ErrTimeout)
	if !first.isRetired.Load() {
		t.Error("the connection is in use, expected it to be retired")
	}
	expectError(t, callPeer(caller, getPeer(server), testTimeout), nil)
}
