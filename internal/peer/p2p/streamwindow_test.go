package p2p

import (
	"io"
	"testing"

	"github.com/libp2p/go-libp2p/core/network"
)

func TestStreamIsChargedForItsWindowOnlyBetweenReads(t *testing.T) {
	const protocol, chargedCount = "/stall", 20
	caller, callerHost := startStreamNode(t, 1)
	server, serverHost := startStreamNode(t, 2)
	windows, resumed := &server.resources.memberWindows, make(chan struct{})
	serverHost.SetStreamHandler(protocol, func(stream network.Stream) {
		defer func() { _ = stream.Reset() }()
		<-resumed
		_, _ = io.Copy(stream, stream)
	})
	expectError(t, callPeer(caller, getPeer(server), testTimeout), nil)
	var streams []network.Stream
	for range freeTunnelStreamCount + chargedCount {
		stream, err := callerHost.NewStream(t.Context(), serverHost.ID(), protocol)
		expectError(t, err, nil)
		streams = append(streams, stream)
	}
	waitUntil(t, "the stalled streams hold their windows", func() bool { return windows.used.Load() >= chargedCount*initialStreamWindow })
	close(resumed)
	waitUntil(t, "the waiting streams hold no window", func() bool { return windows.used.Load() <= int64(len(streams))*idleStreamBytes })

	last := streams[len(streams)-1]
	windows.used.Add(maxMemberWindowBytes + windowOverdraftBytes)
	_, err := last.Write([]byte{1})
	expectError(t, err, nil)
	_, err = last.Read(make([]byte, 1))
	expectError(t, err, network.ErrReset)
	windows.used.Add(-maxMemberWindowBytes - windowOverdraftBytes)
	expectError(t, caller.Close(), nil)
	waitUntil(t, "the windows are released", func() bool { return windows.used.Load() == 0 })
}

func TestFullRelaysHaveCircuitsForAllNeighbors(t *testing.T) {
	const neighborCount = 382
	circuitCount := maxReservationCount * neighborCount / relayCount
	if !isCircuitAllowed(true, int64(2*circuitCount*idleStreamBytes), neighborCount) || relayResources.MaxCircuits < neighborCount {
		t.Errorf("a relay refuses one of %d idle circuits, or the %d of one node", circuitCount, neighborCount)
	}
}
