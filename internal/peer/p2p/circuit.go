package p2p

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	libp2ptransport "github.com/libp2p/go-libp2p/core/transport"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/client"
	"github.com/multiformats/go-multiaddr"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// A circuit is a connection through a relay. The kernel of a paused relay still acknowledges its bytes, so TCP does not end it.

const (
	// A relay in use is pinged after relayPingDelay without a frame from it. It is silent after silentRelayCheckCount more checks
	// without one, and its circuits are closed after deadRelayCheckCount. Counting checks keeps a local pause from looking like the relay's.
	relayPingDelay                             = 3 * time.Second
	relayCheckInterval                         = time.Second
	silentRelayCheckCount, deadRelayCheckCount = 4, 10
	// circuitDialInterval separates the dials through a peer's relays.
	circuitDialInterval = 500 * time.Millisecond
)

var errSilentRelay = errors.New("its relay does not answer")

func init() {
	// libp2p's client waits this long for a relay's answer, whatever the context's deadline. Both default to a minute.
	client.DialTimeout, client.ReserveTimeout = dialTimeout, acknowledgementTimeout
}

// circuitTransport dials each circuit with a new client, because one client tries a peer's second relay only after the first has answered.
type circuitTransport struct {
	*client.Client
	host     host.Host
	upgrader libp2ptransport.Upgrader
}

func (t circuitTransport) Dial(ctx context.Context, address multiaddr.Multiaddr, id peer.ID) (libp2ptransport.CapableConn, error) {
	dialer, err := client.New(t.host, t.upgrader)
	if err != nil {
		return nil, err
	}
	return dialer.Dial(ctx, address, id)
}

// addCircuitTransport lets the node dial members through their relays and, with NATTraversal, accept circuits.
func (t *Transport) addCircuitTransport(host host.Host, upgrader libp2ptransport.Upgrader) error {
	listener, err := client.New(host, upgrader)
	if err != nil {
		return err
	}
	if err := t.swarm.AddTransport(circuitTransport{listener, host, upgrader}); err != nil || !t.config.NATTraversal {
		return err
	}
	listener.Start()
	return t.swarm.AddListenAddr(multiaddr.StringCast("/p2p-circuit"))
}

// rankAddresses is libp2p's order of dials, except that relays are tried one after another in random order, and silent ones last.
func (t *Transport) rankAddresses(addresses []multiaddr.Multiaddr) []network.AddrDelay {
	direct := slices.DeleteFunc(slices.Clone(addresses), isRelayAddress)
	var delay time.Duration
	if slices.ContainsFunc(direct, isPublicDirectAddress) {
		delay = swarm.RelayDelay
	}
	var answering, silent []multiaddr.Multiaddr
	for _, index := range rand.Perm(len(addresses)) {
		if key, isRelayed := extractRelayKey(addresses[index]); isRelayed && t.isSilentRelay(key) {
			silent = append(silent, addresses[index])
		} else if isRelayAddress(addresses[index]) {
			answering = append(answering, addresses[index])
		}
	}
	ranking := swarm.DefaultDialRanker(direct)
	for _, address := range slices.Concat(answering, silent) {
		ranking = append(ranking, network.AddrDelay{Addr: address, Delay: delay})
		delay += circuitDialInterval
	}
	return ranking
}

// isSilent reports whether c leads to a relay that has sent nothing since it missed a ping.
func (c *connection) isSilent() bool { return c.silentAt.Load() > c.lastReceivedAt.Load() }

func (t *Transport) isSilentRelay(key identity.PublicKey) bool {
	r := t.findRemote(key)
	if r == nil {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.current != nil && r.current.isSilent()
}

// watchRelay checks the connections to the relay with key for as long as they carry circuits or a reservation.
func (t *Transport) watchRelay(key identity.PublicKey) {
	r := t.lockRemote(key)
	defer r.mutex.Unlock()
	for _, c := range r.connections {
		if c.kind == kindMain && !c.isRelayed && !c.isWatched {
			c.isWatched = true
			go c.runRelayChecks()
		}
	}
}

func (c *connection) runRelayChecks() {
	for c.continueWatching() {
		if delay := instant(c.lastReceivedAt.Load()) + relayPingDelay - readClock(); delay > 0 {
			waitUnlessDone(c.closed, delay)
			continue
		}
		sentAt := readClock()
		c.sendSignal(frameHeader{frameType: framePing})
		for checkCount := 1; waitUnlessDone(c.closed, relayCheckInterval) && instant(c.lastReceivedAt.Load()) < sentAt; checkCount++ {
			switch checkCount {
			case silentRelayCheckCount:
				c.silentAt.Store(int64(sentAt))
				for _, circuit := range c.listCircuits() {
					circuit.retire()
				}
			case deadRelayCheckCount:
				for _, circuit := range c.listCircuits() {
					go circuit.closeWithCause(errSilentRelay) // Closing a circuit can wait for the relay.
				}
			}
		}
	}
}

func (c *connection) continueWatching() bool {
	c.remote.mutex.Lock()
	defer c.remote.mutex.Unlock()
	c.isWatched = c.closeCause == nil && (c.streamCount.Load() > 0 || c.remote.isPinned)
	return c.isWatched
}

// listCircuits returns the connections for which c's peer is the relay.
func (c *connection) listCircuits() []*connection {
	return c.transport.listConnections(func(circuit *connection) bool {
		if !circuit.isRelayed {
			return false
		}
		key, _ := extractRelayKey(circuit.address)
		return key == c.remote.key
	})
}
