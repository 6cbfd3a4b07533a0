package rpc

import (
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

func TestRequestsToTheLocalNodeAreBounded(t *testing.T) {
	for bodyBytes, expectedCount := range map[int]int{0: maxLocalRequestCount, 4 << 20: maxLocalBytes >> 22} {
		scheduler := simsched.New(1)
		process, self := scheduler.NewProcess("node"), &identity.Member{}
		client := NewClient(process, nil, self.Certificate.PublicKey)
		client.handler = func(identity.PublicKey, transport.Class, transport.Message) transport.Message {
			sched.Sleep(process, time.Minute)
			return wire.StatusOK.NewReply()
		}
		request := transport.Message{Body: make([]byte, bodyBytes)}
		for round := range 2 {
			counts := map[wire.Status]int{}
			countReply := func(reply Reply) { counts[reply.GetStatus()]++ }
			for range expectedCount + 3 {
				client.Send(self, transport.ClassWrite, request, time.Second, countReply)
			}
			client.Send(self, transport.ClassRead, request, time.Second, countReply)
			if scheduler.RunFor(time.Hour); counts[wire.StatusOK] != expectedCount+1 || counts[wire.StatusBusy] != 3 {
				t.Errorf("round %d with bodies of %d bytes: the replies are %v, expected %d handled and 3 busy", round, bodyBytes, counts, expectedCount+1)
			}
		}
		scheduler.Close()
	}
}
