package p2p

import "testing"

func TestClosedListenerIsOpenedAgain(t *testing.T) {
	t.Parallel()
	caller, server := startNode(t, 1, Config{}), startNode(t, 2, Config{})
	target := getPeer(server)
	server.swarm.ListenClose(server.swarm.ListenAddresses()...) // A failed accept has the same effect.
	waitUntil(t, "a call succeeds", func() bool { return callPeer(caller, target, testTimeout) == nil })
}
