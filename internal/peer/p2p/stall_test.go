package p2p

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

func TestConnectionInRetransmissionBackoffTakesNoNewCalls(t *testing.T) {
	caller, server := startNode(t, 1, Config{}), startNode(t, 2, Config{})
	var retransmissionCount, checkCount atomic.Int32
	caller.getTCPState = func(*socket) (tcpState, bool) {
		defer checkCount.Add(1)
		return tcpState{retransmissionCount: int(retransmissionCount.Load())}, true
	}
	retransmissionCount.Store(maxRetransmissionCount - 1)
	release := blockHandler(t, server, transport.ClassWrite)
	inFlight := startTestCall(caller, getPeer(server), transport.ClassWrite, transport.Message{}, 2*testTimeout)
	waitUntil(t, "the connection has been checked", func() bool { return checkCount.Load() > 2 })
	stalled := getCurrentConnection(caller, server.publicKey)
	if stalled == nil {
		t.Fatalf("the connection is retired after %d retransmissions, expected %d", retransmissionCount.Load(), maxRetransmissionCount)
	}
	retransmissionCount.Add(1)
	waitUntil(t, "the connection is retired", stalled.isRetired.Load)
	retransmissionCount.Store(0)
	expectError(t, callPeer(caller, getPeer(server), time.Minute), nil)
	release()
	expectError(t, (<-inFlight).err, nil)
}
