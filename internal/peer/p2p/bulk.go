package p2p

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/multiformats/go-multiaddr"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

// A bulk connection carries only the calls of its dialer that ask for one. It has its own congestion window, so several fill
// a lossy link, and no read waits behind their bytes. The swarm neither dials nor uses it.

const (
	bulkIdleTimeout = 5 * time.Second
	// extraRedialDelay follows a failed dial. A peer that is reachable only by hole punching accepts none.
	extraRedialDelay = time.Minute
)

// connectionKind is the purpose of a connection, which its protocol's suffix announces.
type connectionKind uint8

const (
	kindMain connectionKind = iota
	kindBulk
	kindParallel
	kindHeartbeat
	kindCount
)

var (
	protocolSuffixes = [kindCount]protocol.ID{kindBulk: "/bulk", kindParallel: "/parallel", kindHeartbeat: "/heartbeat"}
	idleTimeouts     = [kindCount]time.Duration{kindBulk: bulkIdleTimeout, kindParallel: idleTimeout, kindHeartbeat: idleTimeout}
)

// chooseConnectionLocked returns the connection for a call that may use extraCount connections besides r.current.
func (t *Transport) chooseConnectionLocked(r *remote, extraCount int, class transport.Class, now instant) *connection {
	switch extraCount = min(extraCount, transport.MaxExtraConnectionCount); {
	case extraCount <= 0:
		return r.current
	case class == transport.ClassRead || class == transport.ClassWrite:
		return t.chooseParallelLocked(r, extraCount, now)
	}
	return t.chooseBulkLocked(r, extraCount, now)
}

// chooseBulkLocked returns the bulk connection with the fewest calls, or r.current if there is none. It dials up to bulkCount.
func (t *Transport) chooseBulkLocked(r *remote, bulkCount int, now instant) *connection {
	chosen := r.current
	for _, c := range r.connections {
		if c.kind == kindBulk && !c.isServer && !c.isRetired.Load() {
			if bulkCount--; chosen == r.current || c.callCount < chosen.callCount {
				chosen = c
			}
		}
	}
	t.startDialsLocked(r, kindBulk, bulkCount, now)
	return chosen
}

// startDialsLocked brings the dials in progress for connections of kind to missingCount.
func (t *Transport) startDialsLocked(r *remote, kind connectionKind, missingCount int, now instant) {
	for r.extraDialCounts[kind] < missingCount && !r.current.isRelayed && now >= r.extraRedialAt {
		socket := &span{counter: &t.resources.extraSockets[kind]}
		if socket.reserve(1) != nil {
			return
		}
		r.extraDialCounts[kind]++
		go t.runExtraConnection(r, kind, r.listDirectAddressesLocked(), socket)
	}
}

// listDirectAddressesLocked returns the peer's addresses without relays, first those at the host of the current connection.
func (r *remote) listDirectAddressesLocked() (addresses []multiaddr.Multiaddr) {
	advertised, _ := parseAddresses(r.addresses)
	for _, address := range slices.DeleteFunc(advertised, isRelayAddress) {
		if address[0].Equal(&r.current.address[0]) {
			addresses = slices.Insert(addresses, 0, address)
		} else {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// runExtraConnection dials r, and holds socket until the connection has closed. The caller has incremented r.extraDialCounts[kind].
func (t *Transport) runExtraConnection(r *remote, kind connectionKind, addresses []multiaddr.Multiaddr, socket *span) {
	defer socket.Done()
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	c, err := t.dialExtra(ctx, r.key, kind, addresses)
	cancel()
	r.mutex.Lock()
	if r.extraDialCounts[kind]--; err != nil {
		r.extraRedialAt = readClock() + extraRedialDelay
	}
	r.mutex.Unlock()
	if err != nil {
		t.logger.Debug("cannot open a further connection", "peer", r.key, "protocol", protocolSuffixes[kind], "error", err)
		return
	}
	select {
	case <-c.closed:
	case <-t.closed:
		c.closeWithCause(errClosed)
	}
}

func (t *Transport) dialExtra(ctx context.Context, key identity.PublicKey, kind connectionKind, addresses []multiaddr.Multiaddr) (c *connection, err error) {
	err = errors.New("peer has no direct address")
	for _, address := range addresses {
		conn, dialError := t.extraDialers[kind].Dial(ctx, address, derivePeerID(key))
		if err = dialError; err == nil && conn.As(&c) {
			break
		}
	}
	return c, err
}

// retireExtraLocked makes later calls dial new bulk and parallel connections, because the peer may have lost the present ones.
func (r *remote) retireExtraLocked() {
	r.extraRedialAt = 0
	for _, c := range r.connections {
		if c.kind == kindParallel || c.kind == kindHeartbeat || c.kind == kindBulk && !c.isServer {
			c.retireLocked()
		}
	}
}
