package p2p

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/transport"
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
