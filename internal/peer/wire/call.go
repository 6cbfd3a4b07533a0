package wire

import (
	"context"
	"fmt"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// Call returns a reply with StatusOK, or an error. It is for a process whose node has not started. A node uses rpc.Client.
func Call(
	ctx context.Context, dialer transport.Transport, peer transport.Peer, class transport.Class, request transport.Message, timeout time.Duration,
) (transport.Message, error) {
	var reply transport.Message
	finished := make(chan error, 1)
	dialer.Call(peer, class, request, timeout, func(message transport.Message, err error) {
		if err == nil && Status(message.Kind) != StatusOK {
			err = fmt.Errorf("its status is %q", Status(message.Kind))
		}
		reply = message
		finished <- err
	})
	select {
	case err := <-finished:
		return reply, err
	case <-ctx.Done():
		return transport.Message{}, fmt.Errorf("no reply from %v: %w", peer.Addresses, context.Cause(ctx))
	}
}
