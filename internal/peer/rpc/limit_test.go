package rpc

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// servedTransport keeps the handler that it is asked to serve.
type servedTransport struct {
	transport.Transport
	handler transport.Handler
}

func (t *servedTransport) Serve(handler transport.Handler) { t.handler = handler }

func TestOpenRequestsShareDecodingBudget(t *testing.T) {
	const expectedCount = 8 // of 2 MiB, which may take 16 MiB each once decoded
	served, largeGossip := &servedTransport{}, transport.Message{Kind: uint8(wire.MethodGossip), Header: make([]byte, 2<<20)}
	send := func(request transport.Message) wire.Status {
		return wire.Status(served.handler(identity.PublicKey{}, transport.ClassControl, request).Kind)
	}
	runningCount := 0
	// Each admitted request sends the next, so all are in progress at once.
	NewClient(sched.System{}, served, identity.PublicKey{1}).Serve(func(_ identity.PublicKey, _ transport.Class, request transport.Message) transport.Message {
		if len(request.Header) == 0 {
			return wire.StatusOK.NewReply()
		}
		if runningCount++; runningCount <= expectedCount && send(largeGossip) == wire.StatusBusy && send(wire.MethodHeartbeat.NewRequest()) != wire.StatusOK {
			t.Error("a small request was refused while the budget was full")
		}
		return wire.StatusOK.NewReply()
	})
	for range 2 {
		runningCount = 0
		if send(largeGossip); runningCount != expectedCount {
			t.Errorf("%d large requests ran at once, expected %d", runningCount, expectedCount)
		}
	}
}
