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

func TestPausedPeerIsCheckedSeldom(t *testing.T) {
	const now = time.Hour
	for _, testCase := range []struct {
		name           string
		isAcknowledged bool
		progressAt     instant
		expected       time.Duration
	}{
		{"every byte is acknowledged", true, 0, acknowledgedCheckInterval},
		{"bytes are in flight", false, 0, stallCheckInterval},
		{"the peer is loaded", true, now, stallCheckInterval},
	} {
		owner := &Transport{getTCPState: func(*socket) (tcpState, bool) { return tcpState{isAcknowledged: testCase.isAcknowledged}, true }}
		r := &remote{connections: []*connection{{transport: owner, callCount: 1}}}
		r.progressAt.Store(int64(testCase.progressAt))
		if actual := r.retireStalledLocked(now); actual != testCase.expected {
			t.Errorf("%s: the next check is after %v, expected %v", testCase.name, actual, testCase.expected)
		}
	}
}
