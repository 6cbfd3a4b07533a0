package p2p

import (
	"testing"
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
