package p2p

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/event"
	"github.com/libp2p/go-libp2p/core/network"
	libp2ptransport "github.com/libp2p/go-libp2p/core/transport"
	"github.com/libp2p/go-libp2p/p2p/host/autonat"
	"github.com/libp2p/go-libp2p/p2p/host/autorelay"
	basichost "github.com/libp2p/go-libp2p/p2p/host/basic"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"
	"github.com/libp2p/go-libp2p/p2p/host/observedaddrs"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/client"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/relay"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/fenwick-commons/fenwick/internal/identity"
)

const (
	// AutoNAT asks a peer to dial back every probeRetryInterval until several results agree, and then every probeRefreshInterval.
	probeRetryInterval   = 10 * time.Second
	probeRefreshInterval = 15 * time.Minute
	// relaySearchInterval separates searches for relays, and relayBackoff attempts at one relay, which refuses
	// a new member until gossip has reached it.
	relaySearchInterval = 5 * time.Second
	relayBackoff        = 30 * time.Second
)

// ErrNotReachable reports that other members cannot connect to this node, or that this is not known yet.
var ErrNotReachable = errors.New("peers cannot connect to this node")

// natTraversal runs libp2p's port mapping, AutoNAT, circuit relay and hole punching.
type natTraversal struct {
	host    *basichost.BasicHost
	autoNAT autonat.AutoNAT
	members *memberCache
	// hasPublicInbound is set once a peer has dialed this node directly from a public address.
	hasPublicInbound atomic.Bool
}

func (t *Transport) startNATTraversal(bus event.Bus, upgrader libp2ptransport.Upgrader) error {
	if t.config.ListPeers == nil {
		return errors.New("Config.NATTraversal requires Config.ListPeers")
	}
	n := &natTraversal{members: &memberCache{listPeers: t.config.ListPeers, localKey: t.publicKey}}
	t.swarm.Notify(&network.NotifyBundle{ConnectedF: n.observeConnection})

	observedAddresses, err := observedaddrs.NewManager(bus, t.swarm)
	if err != nil {
		return err
	}
	observedAddresses.Start(t.swarm)
	t.closers = append(t.closers, observedAddresses)

	n.host, err = basichost.NewHost(t.swarm, &basichost.HostOpts{
		EventBus: bus, UserAgent: "fenwick", ConnManager: relayPinner{transport: t},
		NATManager: basichost.NewNATManager, ObservedAddrsManager: observedAddresses, EnableHolePunching: true,
		EnableRelayService: true, RelayServiceOpts: []relay.Option{relay.WithResources(relayResources), relay.WithACL(n.members)},
	})
	if err != nil {
		return err
	}
	n.host.Start()
	t.closers = append(t.closers, n.host)
	if err := client.AddTransport(n.host, upgrader); err != nil {
		return err
	}

	// Dial-backs need their own identity and source port, or they would use an existing connection or NAT entry.
	dialer, _, err := t.newSwarm(identity.GenerateKey(), eventbus.NewBus(), tcp.DisableReuseport())
	if err != nil {
		return err
	}
	n.autoNAT, err = autonat.New(n.host, autonat.EnableService(dialer), autonat.WithoutStartupDelay(),
		autonat.WithSchedule(probeRetryInterval, probeRefreshInterval),
		autonat.UsingAddresses(func() []multiaddr.Multiaddr { return multiaddr.FilterAddrs(n.host.AllAddrs(), manet.IsPublicAddr) }))
	if err != nil {
		return err
	}
	n.host.SetAutoNat(n.autoNAT)

	relayFinder, err := autorelay.NewAutoRelay(n.host, autorelay.WithPeerSource(n.members.drawRelayCandidates),
		autorelay.WithBootDelay(0), autorelay.WithMinInterval(relaySearchInterval), autorelay.WithBackoff(relayBackoff), autorelay.WithClock(renewalClock{}))
	if err != nil {
		return err
	}
	relayFinder.Start()
	changes, err := bus.Subscribe([]any{new(event.EvtLocalAddressesUpdated), new(event.EvtLocalReachabilityChanged)})
	if err != nil {
		return errors.Join(err, relayFinder.Close())
	}
	t.closers = append(t.closers, relayFinder, changes)
	t.nat = n
	go t.reportChanges(changes)
	return nil
}

func (n *natTraversal) observeConnection(_ network.Network, conn network.Conn) {
	if address := conn.RemoteMultiaddr(); conn.Stat().Direction == network.DirInbound && !isRelayAddress(address) && manet.IsPublicAddr(address) {
		n.hasPublicInbound.Store(true)
	}
}

// reportChanges passes on changed addresses and logs changed reachability until the transport is closed.
func (t *Transport) reportChanges(changes event.Subscription) {
	var reported []string
	for change := range changes.Out() {
		if change, isReachability := change.(event.EvtLocalReachabilityChanged); isReachability && change.Reachability == network.ReachabilityPrivate {
			t.logger.Warn("peers cannot dial this node directly, so it needs a relay; forward its TCP port on the router to avoid that",
				"listen_addresses", t.config.ListenAddresses)
		}
		if addresses := t.GetAddresses(); len(addresses) > 0 && !slices.Equal(addresses, reported) {
			reported = addresses
			t.logger.Info("addresses changed", "addresses", addresses)
			if t.config.OnAddressesChanged != nil {
				t.config.OnAddressesChanged(slices.Clone(addresses))
			}
		}
	}
}

// CheckReachable returns nil if peers can connect to this node, directly or through a relay, and otherwise an error that wraps
// ErrNotReachable and names the remedy. Without NATTraversal it returns nil. It may call Config.ListPeers, and does no I/O.
func (t *Transport) CheckReachable() error {
	n := t.nat
	if n == nil {
		return nil
	}
	addresses, status := n.host.Addrs(), n.autoNAT.Status()
	// AutoNAT has no result if no peer offers it, and never in a network on private addresses, where a node counts as reachable.
	isUnknown := status == network.ReachabilityUnknown
	switch {
	case slices.ContainsFunc(addresses, isRelayAddress),
		status == network.ReachabilityPublic && slices.ContainsFunc(addresses, manet.IsPublicAddr),
		isUnknown && n.hasPublicInbound.Load(),
		isUnknown && n.members.isPrivateNetwork():
		return nil
	case status == network.ReachabilityPrivate:
		return fmt.Errorf("%w: a peer failed to dial it and no member acts as its relay; forward the TCP port of %v on the router, or enable UPnP on it",
			ErrNotReachable, t.config.ListenAddresses)
	}
	return fmt.Errorf("%w yet: no peer has confirmed one of its addresses %v; that needs a member with a public address and NAT traversal on",
		ErrNotReachable, t.GetAddresses())
}

// checkPortIsFree fails if another process listens on address, which SO_REUSEPORT would otherwise let this one share.
func checkPortIsFree(address multiaddr.Multiaddr) error {
	listener, err := manet.Listen(address)
	if err != nil {
		return err
	}
	return listener.Close()
}
