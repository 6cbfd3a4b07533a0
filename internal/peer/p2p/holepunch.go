package p2p

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	libp2ptransport "github.com/libp2p/go-libp2p/core/transport"
	"github.com/libp2p/go-libp2p/p2p/protocol/holepunch"
	"github.com/multiformats/go-multiaddr"
)

// A punch in which only one end dials from its listening port leaves an entry in that end's router, which can make the pair's later
// punches fail until it has been unused for 2 minutes. So an end that cannot dial refuses the punch, and late repetitions wait that long.

// holePunchRetryDelays separate the repetitions of a punch. The last is repeated.
var holePunchRetryDelays = []time.Duration{2 * time.Second, 10 * time.Second, 10 * time.Second, 150 * time.Second, 10 * time.Minute, time.Hour}

// repeatHolePunch calls punch after each of delays until the circuit is closed or done is. libp2p punches only when a circuit opens,
// and reports success also for a retired direct connection.
func repeatHolePunch(done <-chan struct{}, delays []time.Duration, isCircuitClosed func() bool, punch func() error) {
	for index := 0; waitUnlessDone(done, delays[index]) && !isCircuitClosed(); {
		if !errors.Is(punch(), holepunch.ErrHolePunchActive) {
			index = min(index+1, len(delays)-1)
		}
	}
}

// holePunchFilter implements holepunch.AddrFilter. Without local addresses, libp2p ends a punch before either end dials.
type holePunchFilter struct{ transport *Transport }

// FilterLocal returns none of addresses unless one is public, and none while id is being dialed:
// the swarm would join the punch to a pending dial of the same address, which has left from another port.
func (f holePunchFilter) FilterLocal(id peer.ID, addresses []multiaddr.Multiaddr) []multiaddr.Multiaddr {
	key, err := extractPublicKey(id)
	if err != nil || !slices.ContainsFunc(addresses, isPublicDirectAddress) {
		return nil
	}
	r := f.transport.lockRemote(key)
	defer r.mutex.Unlock()
	if r.dialCount > 0 {
		return nil
	}
	return addresses
}

func (holePunchFilter) FilterRemote(_ peer.ID, addresses []multiaddr.Multiaddr) []multiaddr.Multiaddr {
	return addresses
}

// holePunchFallbackDelay is the time after which an unfinished punch in the server role gets a concurrent ordinary dial.
const holePunchFallbackDelay = 500 * time.Millisecond

type dialFunc func(context.Context) (libp2ptransport.CapableConn, error)

// dialWithFallback calls punch and, unless that returns within holePunchFallbackDelay, also fallback. It cancels the other call
// once punch returns or fallback succeeds. It returns the result of fallback only if that succeeds and punch fails.
func dialWithFallback(ctx context.Context, punch, fallback dialFunc) (libp2ptransport.CapableConn, error) {
	ctx, cancel := context.WithCancel(ctx)
	fallbackConns := make(chan libp2ptransport.CapableConn, 1)
	go func() {
		defer close(fallbackConns)
		if waitUnlessDone(ctx.Done(), holePunchFallbackDelay) {
			if conn, err := fallback(ctx); err == nil {
				fallbackConns <- conn
				cancel()
			}
		}
	}()
	conn, err := punch(ctx)
	cancel()
	if fallbackConn, isConnected := <-fallbackConns; isConnected {
		if err != nil {
			return fallbackConn, nil
		}
		_ = fallbackConn.Close()
	}
	return conn, err
}
