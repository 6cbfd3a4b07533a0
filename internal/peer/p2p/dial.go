package p2p

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peerstore"

	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

const (
	dialTimeout = 15 * time.Second
	// redialDelay is how long calls fail with the error of the last dial. It bounds both the dial rate
	// to a dead peer and the delay until a restarted peer is reached.
	redialDelay = 200 * time.Millisecond
	// maxPeerDialCount bounds the concurrent dials to one peer, each with different addresses.
	maxPeerDialCount = 4
	// maxDialCount bounds the addresses that are being dialed. Further dials wait in order of arrival, a read's included, and a dial to a
	// paused or disconnected peer takes seconds. So the limit covers every neighbor at two addresses.
	maxDialCount = 2 * maxNeighborCount
	// dialLimitVariable is libp2p's only setting for that limit. Each new swarm reads it.
	dialLimitVariable = "LIBP2P_SWARM_FD_LIMIT"
)

// setDialLimit applies maxDialCount to later swarms, unless the environment has a limit.
func setDialLimit() error {
	if os.Getenv(dialLimitVariable) != "" {
		return nil
	}
	return os.Setenv(dialLimitVariable, strconv.Itoa(maxDialCount))
}

// updateAddressesLocked reports whether addresses replace different ones. The peer may then have lost its connection silently.
func (r *remote) updateAddressesLocked(addresses []string) bool {
	if len(addresses) == 0 || slices.Equal(addresses, r.addresses) {
		return false
	}
	isRemoved := func(address string) bool { return !slices.Contains(addresses, address) }
	if slices.ContainsFunc(r.addresses, isRemoved) {
		if r.retireExtraLocked(); r.current != nil {
			r.current.probeLocked()
		}
	}
	r.addresses, r.redialAt = slices.Clone(addresses), 0
	return true
}

// dial connects to r, or fails the calls that wait for a connection. The caller has incremented r.dialCount.
func (t *Transport) dial(r *remote, addresses []string) {
	for attempt := 0; ; attempt++ {
		err := t.dialAddresses(r, addresses)
		r.mutex.Lock()
		if err == nil && slices.ContainsFunc(r.deadlines, (*call).isWaiting) {
			// The connection ended before the calls were assigned to it.
			if attempt == 0 {
				r.mutex.Unlock()
				continue
			}
			err = errors.New("connection ended directly after the handshake")
		}
		var failed []*call
		// An inbound connection serves requests shortly before the swarm reports it. Its adoption assigns the waiting calls.
		isAdoptionPending := slices.ContainsFunc(r.connections, func(c *connection) bool { return !c.isAdopted && c.kind == kindMain && c.lastReceivedAt.Load() != 0 })
		if r.dialCount--; err != nil && r.dialCount == 0 && !isAdoptionPending {
			err = fmt.Errorf("%w: dial %s at %v: %w", transport.ErrUnreachable, r.key, addresses, err)
			r.dialError, r.redialAt = err, readClock()+redialDelay
			failed = r.removeCallsLocked((*call).isWaiting)
		}
		r.mutex.Unlock()
		if failCalls(failed, err); err != nil && t.nat != nil {
			notify(t.nat.dialFailed)
		}
		return
	}
}

func (t *Transport) dialAddresses(r *remote, texts []string) error {
	addresses, err := parseAddresses(texts)
	if len(addresses) == 0 && err != nil {
		return err
	}
	id := derivePeerID(r.key)
	t.swarm.Backoff().Clear(id)
	t.swarm.Peerstore().UpdateAddrs(id, peerstore.TempAddrTTL, 0)
	t.swarm.Peerstore().AddAddrs(id, addresses, peerstore.TempAddrTTL)
	conn, err := t.swarm.DialPeer(network.WithDialPeerTimeout(context.Background(), dialTimeout), id)
	if err == nil {
		t.adoptConnection(conn)
		return nil
	}
	if incompatibility, found := errors.AsType[*transport.IncompatibleError](err); found {
		return incompatibility
	}
	return errors.New(strings.Join(strings.Fields(err.Error()), " ")) // The swarm's errors span several lines.
}
