package p2p

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/multiformats/go-multiaddr"

	"github.com/fenwick-commons/fenwick/internal/transport"
)

// A bulk connection carries only the calls of its dialer that ask for one. It has its own congestion window, so several fill
// a lossy link, and no read waits behind their bytes. The swarm neither dials nor uses it.

const (
	bulkProtocolSuffix = "/bulk"
	bulkIdleTimeout    = 5 * time.Second
	// bulkRedialDelay follows a failed dial. A peer that is reachable only by hole punching accepts none.
	bulkRedialDelay = time.Minute
)

// chooseConnectionLocked returns the bulk connection with the fewest calls, or r.current if there is none or bulkCount is zero.
// A read may use r.current as well. It starts the dials that bring the bulk connections to bulkCount.
func (t *Transport) chooseConnectionLocked(r *remote, bulkCount int, class transport.Class, now instant) *connection {
	chosen, count := r.current, r.bulkDialCount
	if bulkCount <= 0 {
		return chosen
	}
	for _, c := range r.connections {
		if c.isOutboundBulk() && !c.isRetired.Load() {
			if count++; !chosen.isBulk && class != transport.ClassRead || c.callCount < chosen.callCount {
				chosen = c
			}
		}
	}
	for ; count < min(bulkCount, transport.MaxBulkConnectionCount) && !r.current.isRelayed && now >= r.bulkRedialAt; count++ {
		socket := &span{counter: &t.resources.bulkSockets}
		if socket.reserve(1) != nil {
			break
		}
		r.bulkDialCount++
		go t.runBulkConnection(r, r.listDirectAddressesLocked(), socket)
	}
	return chosen
}

func (c *connection) isOutboundBulk() bool { return c.isBulk && !c.isServer }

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

// runBulkConnection dials r, and holds socket until the connection has closed. The caller has incremented r.bulkDialCount.
func (t *Transport) runBulkConnection(r *remote, addresses []multiaddr.Multiaddr, socket *span) {
	defer socket.Done()
	c, err := t.dialBulk(r, addresses)
	r.mutex.Lock()
	if r.bulkDialCount--; err != nil {
		r.bulkRedialAt = readClock() + bulkRedialDelay
	}
	r.mutex.Unlock()
	if err != nil {
		t.logger.Debug("cannot open a bulk connection", "peer", r.key, "error", err)
		return
	}
	select {
	case <-c.closed:
	case <-t.closed:
		c.closeWithCause(errClosed)
	}
}

func (t *Transport) dialBulk(r *remote, addresses []multiaddr.Multiaddr) (c *connection, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	err = errors.New("peer has no direct address")
	for _, address := range addresses {
		conn, dialError := t.bulkDialer.Dial(ctx, address, derivePeerID(r.key))
		if err = dialError; err == nil && conn.As(&c) {
			break
		}
	}
	return c, err
}

// retireBulkLocked makes later calls dial new bulk connections, because the peer may have lost the present ones.
func (r *remote) retireBulkLocked() {
	r.bulkRedialAt = 0
	for _, c := range r.connections {
		if c.isOutboundBulk() {
			c.retireLocked()
		}
	}
}
