package p2p

import (
	"sync"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

func TestHeartbeatWaitsBehindOneWindowAtMost(t *testing.T) {
	for _, name := range []string{"circuit", "connection that carries a circuit", "slow connection"} {
		t.Run(name, func(t *testing.T) {
			caller, callee, relays := startRelayedPair(t)
			expectError(t, callPeer(caller, callee, testTimeout), nil)
			relayKey, _ := extractRelayKey(getCurrentConnection(caller, callee.PublicKey).address)
			if name == "slow connection" {
				server := startNode(t, 9, Config{})
				caller = startNode(t, 10, Config{})
				caller.getTCPState = func(*socket) (tcpState, bool) {
					return tcpState{congestionWindow: initialWindow, segmentSize: 1448, roundTrip: time.Second}, true
				}
				callee, relayKey, relays = getPeer(server), server.publicKey, map[identity.PublicKey]*Transport{server.publicKey: server}
				expectError(t, callPeer(caller, callee, testTimeout), nil)
			} else if name != "circuit" {
				callee = getPeer(relays[relayKey])
			}
			c := getCurrentConnection(caller, callee.PublicKey)
			paused := relays[relayKey].lockRemote(caller.publicKey)
			resumePeer := sync.OnceFunc(paused.mutex.Unlock)
			defer resumePeer()
			large := startTestCall(caller, callee, transport.ClassRead, transport.Message{Body: make([]byte, 2*initialSendWindow)}, testTimeout)
			isWriterIdle := func() bool {
				c.remote.mutex.Lock()
				defer c.remote.mutex.Unlock()
				return !c.isWriting
			}
			waitUntil(t, "the large message is sent or held back", isWriterIdle)
			heartbeat := startTestCall(caller, callee, transport.ClassControl, transport.Message{}, testTimeout)
			waitUntil(t, "the heartbeat is sent", isWriterIdle)
			c.remote.mutex.Lock()
			backlogged, sentBytes := c.queue.backlogged&^(1<<tunnelLane), c.window.unacknowledgedBytes
			c.remote.mutex.Unlock()
			if expected := laneSet(1) << selectLane(transport.ClassRead, 2*initialSendWindow); backlogged != expected || sentBytes > initialSendWindow+2*minCheckpointBytes {
				t.Errorf("lanes %b are backlogged after %d bytes, expected %b after about %d", backlogged, sentBytes, expected, initialSendWindow)
			}
			resumePeer()
			expectError(t, (<-heartbeat).err, nil)
			expectError(t, (<-large).err, nil)
		})
	}
}

// The path is a FIFO queue with a constant rate, and the sender always has bytes to send.
func TestSendWindowFillsThePathAndBoundsItsQueue(t *testing.T) {
	type checkpoint struct {
		size                   int
		sentAt, acknowledgedAt instant
		delay                  time.Duration
	}
	const roundTrip, settleTime, endTime = 80 * time.Millisecond, 10 * time.Second, 20 * time.Second
	for _, bytesPerSecond := range []int{30_000, 300_000, 12_500_000} {
		window := sendWindow{size: initialSendWindow}
		var inFlight []checkpoint
		var busyUntil, maxDelay time.Duration
		deliveredBytes := 0
		for now := time.Millisecond; now < endTime; now += time.Millisecond {
			for ; len(inFlight) > 0 && inFlight[0].acknowledgedAt <= now; inFlight = inFlight[1:] {
				if window.acknowledge(inFlight[0].size, inFlight[0].sentAt, inFlight[0].delay, targetCircuitDelay); now > settleTime {
					deliveredBytes, maxDelay = deliveredBytes+inFlight[0].size, max(maxDelay, inFlight[0].delay)
				}
			}
			for size, isAllowed := window.limitChunk(minBatchSize, now); isAllowed; size, isAllowed = window.limitChunk(minBatchSize, now) {
				window.charge(size, now)
				busyUntil = max(busyUntil, now) + time.Duration(size)*time.Second/time.Duration(bytesPerSecond)
				inFlight = append(inFlight, checkpoint{window.takeCheckpoint(), now, busyUntil + roundTrip, busyUntil - now})
			}
		}
		if rate := deliveredBytes / int((endTime - settleTime).Seconds()); rate < bytesPerSecond*9/10 || maxDelay > targetCircuitDelay*3/2 {
			t.Errorf("%d of %d bytes/s with a delay of up to %v, expected nearly all within about %v", rate, bytesPerSecond, maxDelay, targetCircuitDelay)
		}
		window.unacknowledgedBytes = 0
		if size, _ := window.limitChunk(maxSendWindow, endTime+windowIdleTimeout); size > initialSendWindow {
			t.Errorf("an idle window admits %d bytes, expected at most %d", size, initialSendWindow)
		}
	}
}

func TestTunnelIsNotStarvedByReads(t *testing.T) {
	const chunkCount = 1000
	readLane := selectLane(transport.ClassRead, 0)
	var queue sendQueue
	queue.push(&outgoing{lane: readLane})
	queue.push(&outgoing{lane: tunnelLane})
	tunnelCount := 0
	for range chunkCount {
		next := queue.peek(0).lane
		if queue.charge(next, minBatchSize); next == tunnelLane {
			tunnelCount++
		}
	}
	if tunnelCount < chunkCount/2 {
		t.Errorf("the tunnel has %d of %d chunks of a connection, expected most", tunnelCount, chunkCount)
	}

	const bytesPerSecond = 1_000_000
	limiter, tunnelBytes := newUploadLimiter(bytesPerSecond), 0
	for now := time.Second; now < 2*time.Second; now += 100 * time.Microsecond {
		if limiter.acquire(now, readLane, limiter.chunkSize); limiter.acquire(now, tunnelLane, limiter.chunkSize) == 0 {
			tunnelBytes += limiter.chunkSize
		}
	}
	if tunnelBytes < bytesPerSecond/4 {
		t.Errorf("the tunnel has %d of %d bytes/s under an upload limit, expected over a quarter", tunnelBytes, bytesPerSecond)
	}
}
