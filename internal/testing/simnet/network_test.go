package simnet

import (
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/testing/simsched"
)

func TestCall(t *testing.T) {
	clients, servers := []identity.PublicKey{{1}}, []identity.PublicKey{{2}}
	for _, testCase := range []struct {
		name          string
		injectFault   func(network *Network, server *simsched.Process)
		expectedError error
		isHandled     bool
	}{
		{"no fault", func(*Network, *simsched.Process) {}, nil, true},
		{"crashed server", func(_ *Network, server *simsched.Process) { server.Crash() }, transport.ErrUnreachable, false},
		{"paused server", func(_ *Network, server *simsched.Process) { server.Pause() }, transport.ErrTimeout, false},
		{"changed address", func(n *Network, _ *simsched.Process) { n.endpoints[servers[0]].address = "new" }, transport.ErrUnreachable, false},
		{"partition", func(n *Network, _ *simsched.Process) { n.Partition(servers, clients) }, transport.ErrTimeout, false},
		{"healed partition", func(n *Network, _ *simsched.Process) { n.Partition(servers, clients)() }, nil, true},
		{"cut of replies", func(n *Network, _ *simsched.Process) { n.Cut(servers, clients) }, transport.ErrTimeout, true},
		{"total loss", func(n *Network, _ *simsched.Process) { n.Conditions.LossRate = 1 }, transport.ErrTimeout, false},
		{"reply after the timeout", func(n *Network, _ *simsched.Process) {
			n.Intercept = func(packet *Packet) { packet.Delay = 600 * time.Millisecond }
		}, transport.ErrTimeout, true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			scheduler := simsched.New(1)
			defer scheduler.Close()
			network, server := New(scheduler), scheduler.NewProcess("server")
			isHandled, completionCount := false, 0
			network.Attach(server, servers[0], "old").Serve(func(sender identity.PublicKey, _ transport.Class, request transport.Message) transport.Message {
				isHandled = sender == clients[0]
				return transport.Message{Kind: request.Kind + 1}
			})
			testCase.injectFault(network, server)
			client := network.Attach(scheduler.NewProcess("client"), clients[0], "")
			peer := transport.Peer{PublicKey: servers[0], Addresses: []string{"old"}}
			client.Call(peer, transport.ClassRead, transport.Message{Kind: 7}, time.Second, func(reply transport.Message, err error) {
				completionCount++
				if !errors.Is(err, testCase.expectedError) || err == nil && (reply.Kind != 8 || !client.IsConnected(servers[0])) {
					t.Errorf("reply kind %d, error %v; expected error %v", reply.Kind, err, testCase.expectedError)
				}
			})
			scheduler.RunFor(time.Minute)
			if completionCount != 1 || isHandled != testCase.isHandled {
				t.Errorf("%d completions, handled = %v; expected 1 and %v", completionCount, isHandled, testCase.isHandled)
			}
		})
	}
}
