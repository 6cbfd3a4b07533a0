package p2p

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

func TestNodeWithoutClientTrafficKeepsFewConnections(t *testing.T) {
	const serverCount = maxIdleConnections + 4
	client := startNode(t, 0, Config{})
	var servers []*Transport
	for index := range serverCount {
		servers = append(servers, startNode(t, index+1, Config{}))
		expectError(t, callPeer(client, getPeer(servers[index]), testTimeout), nil)
	}
	countConnected := func() (count int) {
		for _, server := range servers {
			if client.IsConnected(server.publicKey) {
				count++
			}
		}
		return count
	}
	for range 2 * maxIdleSweepCount {
		expectError(t, callPeer(client, getPeer(servers[0]), testTimeout), nil)
		client.sweep(readClock())
	}
	if count := countConnected(); count != serverCount {
		t.Errorf("%d connections while reads go on, expected %d", count, serverCount)
	}
	for range maxIdleSweepCount {
		client.sweep(readClock())
	}
	if count, isLatestKept := countConnected(), client.IsConnected(servers[0].publicKey); count != maxIdleConnections || !isLatestKept {
		t.Errorf("%d connections when idle, latest kept: %t; expected %d and true", count, isLatestKept, maxIdleConnections)
	}
}

func TestConnectionsOfRecentComparisonsOutlastTheIdleLimit(t *testing.T) {
	const serverCount = maxIdleConnections + 4
	client := startNode(t, 0, Config{MaxConnections: serverCount - 1})
	var servers []*Transport
	for index := range serverCount {
		servers = append(servers, startNode(t, index+1, Config{}))
		expectError(t, (<-startTestCall(client, getPeer(servers[index]), transport.ClassRepair, transport.Message{}, testTimeout)).err, nil)
	}
	for _, phase := range []struct {
		idleTime      time.Duration
		expectedCount int
	}{{0, serverCount - 1}, {repairRetention, maxIdleConnections}} {
		for range maxIdleSweepCount {
			client.sweep(readClock() + phase.idleTime)
		}
		connected := slices.DeleteFunc(slices.Clone(servers), func(server *Transport) bool { return !client.IsConnected(server.publicKey) })
		if len(connected) != phase.expectedCount {
			t.Errorf("%d connections %v after a comparison, expected %d", len(connected), phase.idleTime, phase.expectedCount)
		}
	}
}

func TestNeighborsStayConnected(t *testing.T) {
	neighbor, other := startNode(t, 1, Config{}), startNode(t, 2, Config{})
	client := startNode(t, 0, Config{MaxConnections: 1, GetNeighbors: func() map[identity.PublicKey]bool { return map[identity.PublicKey]bool{neighbor.publicKey: true} }})
	for _, server := range []*Transport{neighbor, other} {
		expectError(t, callPeer(client, getPeer(server), testTimeout), nil)
	}
	for _, idleTime := range []time.Duration{0, 2 * idleTimeout} {
		client.sweep(readClock() + idleTime)
		if isNeighborKept, isOtherKept := client.IsConnected(neighbor.publicKey), client.IsConnected(other.publicKey); !isNeighborKept || isOtherKept != (idleTime == 0) {
			t.Errorf("after %v the neighbor is connected: %t, the other peer: %t; expected true and %t", idleTime, isNeighborKept, isOtherKept, idleTime == 0)
		}
	}
}

func TestNeighborsFoundSinceTheLastSweepStayConnected(t *testing.T) {
	var neighbors atomic.Pointer[map[identity.PublicKey]bool]
	neighbors.Store(new(map[identity.PublicKey]bool))
	client := startNode(t, 0, Config{MaxConnections: 1, GetNeighbors: func() map[identity.PublicKey]bool { return *neighbors.Load() }})
	servers, keys := []*Transport{startNode(t, 1, Config{}), startNode(t, 2, Config{}), startNode(t, 3, Config{})}, map[identity.PublicKey]bool{}
	for _, server := range servers {
		keys[server.publicKey] = true
	}
	neighbors.Store(&keys)
	for _, server := range servers {
		expectError(t, callPeer(client, getPeer(server), testTimeout), nil)
	}
	for index, server := range servers {
		if !client.IsConnected(server.publicKey) {
			t.Errorf("neighbor %d is not connected, expected all %d", index, len(servers))
		}
	}
}
