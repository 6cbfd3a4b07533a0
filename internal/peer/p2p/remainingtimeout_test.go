package p2p

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

func TestHandlerGetsTheRemainingTimeout(t *testing.T) {
	caller, server, timeouts := startNode(t, 1, Config{}), startNode(t, 2, Config{}), make(chan time.Duration, 1)
	server.Serve(func(_ identity.PublicKey, _ transport.Class, request transport.Message) transport.Message {
		timeouts <- request.Timeout
		return transport.Message{}
	})
	if err := callPeer(caller, getPeer(server), time.Hour); err != nil {
		t.Fatal(err)
	}
	if timeout := <-timeouts; timeout < time.Hour/2 || timeout > time.Hour+time.Second {
		t.Errorf("the handler's Timeout is %v, expected about the call's 1h", timeout)
	}
}
