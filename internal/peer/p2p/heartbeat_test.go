package p2p

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

func TestDelayedHeartbeatsGetAConnectionOfTheirOwn(t *testing.T) {
	heartbeat := transport.Message{Kind: 1}
	config := Config{IsHeartbeat: func(kind uint8) bool { return kind == heartbeat.Kind }}
	caller, server := startNode(t, 1, config), startNode(t, 2, config)
	expectError(t, callPeer(caller, getPeer(server), testTimeout), nil)
	main := getCurrentConnection(caller, server.publicKey)
	r := main.remote
	isDialedAfter := func(delay time.Duration) bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.dialForDelayedHeartbeatLocked(readClock() + delay)
		return r.extraDialCounts[kindHeartbeat] > 0 || r.findHeartbeatConnectionLocked() != nil
	}
	main.socket.mutex.Lock() // The main connection sends nothing, as behind a full socket buffer.
	t.Cleanup(main.socket.mutex.Unlock)
	const timeout = heartbeatDelayDivisor * testTimeout
	startTestCall(caller, getPeer(server), transport.ClassControl, heartbeat, timeout)
	if isDialedAfter(testTimeout) {
		t.Fatal("a heartbeat connection is dialed to a peer without load")
	}
	r.progressAt.Store(int64(readClock()))
	if isDialedAfter(0) {
		t.Fatal("a heartbeat connection is dialed before a heartbeat is delayed")
	}
	waitUntil(t, "a heartbeat is answered", func() bool {
		return (<-startTestCall(caller, getPeer(server), transport.ClassControl, heartbeat, 2*stallCheckInterval)).err == nil
	})

	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.chooseHeartbeatLocked(readClock()+loadMemory) != main {
		t.Errorf("heartbeats avoid the main connection %v after the load, expected them to return", loadMemory)
	}
}

func TestShortLeaseGetsAHeartbeatConnectionBeforeAnyDelay(t *testing.T) {
	config := Config{IsHeartbeat: func(kind uint8) bool { return kind == 1 }}
	caller, server := startNode(t, 1, config), startNode(t, 2, config)
	caller.getTCPState = func(*socket) (tcpState, bool) { return tcpState{minRoundTrip: minParallelRoundTrip}, true }
	expectError(t, callPeer(caller, getPeer(server), testTimeout), nil)
	r := getCurrentConnection(caller, server.publicKey).remote
	r.progressAt.Store(int64(readClock()))
	for _, timeout := range []time.Duration{time.Hour, dialTimeout - time.Second} {
		startTestCall(caller, getPeer(server), transport.ClassControl, transport.Message{Kind: 1}, timeout)
		r.mutex.Lock()
		isDialed := r.extraDialCounts[kindHeartbeat] > 0 || r.findHeartbeatConnectionLocked() != nil
		r.mutex.Unlock()
		if isDialed != (timeout < dialTimeout) {
			t.Errorf("isDialed is %t for a heartbeat with a timeout of %v, expected true only below %v", isDialed, timeout, dialTimeout)
		}
	}
}
