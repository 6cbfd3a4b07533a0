package p2p

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/event"
	"github.com/libp2p/go-libp2p/core/network"
	libp2ptransport "github.com/libp2p/go-libp2p/core/transport"
	basichost "github.com/libp2p/go-libp2p/p2p/host/basic"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/relay"
	"github.com/libp2p/go-libp2p/p2p/protocol/holepunch"
	"github.com/multiformats/go-multiaddr"
	madns "github.com/multiformats/go-multiaddr-dns"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

const (
	// Dial-back rounds are roundInterval apart. A new local or observed address starts one after roundRetryInterval,
	// and rounds without a result are repeated with a backoff from roundRetryInterval to maxRoundRetryInterval.
	roundInterval         = 2 * time.Minute
	roundRetryInterval    = time.Second
	maxRoundRetryInterval = 10 * time.Second
	// alarmGracePeriod is the time that a private node gets to find a relay.
	alarmGracePeriod = 20 * time.Second
)

// ErrNotReachable reports that other members cannot connect to this node, or that this is not known yet.
var ErrNotReachable = errors.New("peers cannot connect to this node")

// natTraversal finds the node's public addresses by port mapping, dial-backs and relay reservations.
// It also serves dial-backs and circuits, whatever its own reachability: only a node with a public address is asked to relay.
type natTraversal struct {
	transport *Transport
	host      *basichost.BasicHost
	members   *memberCache
	// ctx ends when the transport is closed.
	ctx                                context.Context
	cancel                             context.CancelFunc
	memberDialBacks, outsiderDialBacks counter
	// newHostObserved receives when a peer sees this node at a public IP address outside observedHosts.
	newHostObserved chan struct{}
	// dialFailed receives when the dial of a main connection has failed.
	dialFailed chan struct{}
	// hasPublicInbound is set once a peer has dialed this node directly from a public address.
	hasPublicInbound atomic.Bool

	mapper portMapper
	slots  reservationSlots

	// mutex protects the fields below.
	mutex sync.Mutex
	state reachability
	// observedHosts has the IP addresses from which the testers of the last round saw this node.
	observedHosts []multiaddr.Multiaddr
	// untestedHost, unless nil, is an IP address that runObservations has found since.
	untestedHost multiaddr.Multiaddr
	// stopRelays is nil unless the node looks for relays or holds reservations.
	stopRelays context.CancelFunc
	// unreachableSince is 0 unless the node is private and has no reservation.
	unreachableSince instant
	// ipv6OnlySince is 0 unless the node is reachable only by IPv6, directly or through relays.
	ipv6OnlySince instant
	// ipv4Member, unless zero, advertises a /dns/ name that has a public IPv4 address.
	ipv4Member identity.PublicKey
}

// addNATTraversal registers the protocols of NAT traversal. It precedes the listeners, so that the first peer finds them all.
func (t *Transport) addNATTraversal(bus event.Bus, upgrader libp2ptransport.Upgrader) (err error) {
	if t.config.ListPeers == nil {
		return errors.New("Config.NATTraversal requires Config.ListPeers")
	}
	n := &natTraversal{
		transport: t, members: t.members, newHostObserved: make(chan struct{}, 1), dialFailed: make(chan struct{}, 1),
		memberDialBacks:   counter{unit: "dial-backs for members", limit: maxMemberDialBackCount},
		outsiderDialBacks: counter{unit: "dial-backs for other keys", limit: maxOutsiderDialBackCount},
		state:             reachability{reservations: map[identity.PublicKey][]multiaddr.Multiaddr{}},
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	t.nat = n
	t.swarm.Notify(&network.NotifyBundle{ConnectedF: n.observeConnection})
	if n.host, err = basichost.NewHost(t.swarm, &basichost.HostOpts{EventBus: bus, UserAgent: "fenwick", ConnManager: relayPinner{transport: t}}); err != nil {
		return err
	}
	n.host.Start()
	t.closers = append(t.closers, n.host)
	n.host.SetStreamHandler(observeProtocol, serveObservation)
	n.host.SetStreamHandler(dialBackProtocol, n.serveDialBack)
	if err := t.addCircuitTransport(n.host, upgrader); err != nil {
		return err
	}
	relayService, err := relay.New(n.host, relay.WithResources(relayResources), relay.WithACL(relayFilter{t}))
	if err != nil {
		return err
	}
	t.closers = append(t.closers, relayService)
	holePuncher, err := holepunch.NewService(n.host, n.host.IDService(), n.listHolePunchAddresses, holepunch.WithAddrFilter(holePunchFilter{t}))
	if err != nil {
		return err
	}
	t.closers = append(t.closers, holePuncher)
	t.swarm.Notify(&network.NotifyBundle{ConnectedF: func(_ network.Network, conn network.Conn) {
		var c *connection
		if conn.Stat().Direction == network.DirInbound && isRelayAddress(conn.RemoteMultiaddr()) && conn.As(&c) {
			go repeatHolePunch(c.closed, holePunchRetryDelays, conn.IsClosed, func() error { return holePuncher.DirectConnect(conn.RemotePeer()) })
		}
	}})
	identifications, err := bus.Subscribe(new(event.EvtPeerIdentificationCompleted))
	if err != nil {
		return err
	}
	t.closers = append(t.closers, identifications, n)
	go n.watchObservations(identifications)
	return nil
}

// Close stops the rounds and the reservations, and removes the port mappings.
func (n *natTraversal) Close() error {
	n.cancel()
	return n.mapper.Close()
}

func (n *natTraversal) observeConnection(_ network.Network, conn network.Conn) {
	if conn.Stat().Direction == network.DirInbound && isPublicDirectAddress(conn.RemoteMultiaddr()) {
		n.hasPublicInbound.Store(true)
	}
}

// watchObservations notices the first connection, and the first one after the router has got another IP address.
func (n *natTraversal) watchObservations(identifications event.Subscription) {
	for identification := range identifications.Out() {
		observed := identification.(event.EvtPeerIdentificationCompleted).ObservedAddr
		n.mutex.Lock()
		if isPublicDirectAddress(observed) && !multiaddr.Contains(n.observedHosts, observed[:1]) {
			notify(n.newHostObserved)
		}
		n.mutex.Unlock()
	}
}

// listHolePunchAddresses assumes that the router keeps the source port. It includes the listen addresses, which are not dialed
// if unspecified, because libp2p ignores the circuits that it accepts before the list has an entry.
func (n *natTraversal) listHolePunchAddresses() []multiaddr.Multiaddr {
	listenAddresses := n.host.Network().ListenAddresses()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return append(joinHostsAndPorts(n.observedHosts, listenAddresses), listenAddresses...)
}

func (n *natTraversal) getState() reachability {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	state := n.state
	state.reservations = maps.Clone(state.reservations)
	return state
}

// changeState applies change, starts or stops the use of relays, and reports new addresses.
func (n *natTraversal) changeState(change func(*reachability)) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change(&n.state)
	n.state.updateAdvertised()
	// A node with configured addresses could not advertise a relay.
	if needsRelays := n.state.needsRelays() && len(n.transport.config.AdvertisedAddresses) == 0; needsRelays && n.stopRelays == nil {
		if !n.state.isPublic() {
			n.transport.logger.Warn("peers cannot dial this node directly, so it needs a relay; forward its TCP port on the router to avoid that",
				"listen_addresses", n.transport.config.ListenAddresses)
		}
		var ctx context.Context
		ctx, n.stopRelays = context.WithCancel(n.ctx)
		for range relayCount {
			go n.keepReservation(ctx)
		}
	} else if !needsRelays && n.stopRelays != nil {
		n.stopRelays()
		n.stopRelays = nil
	}
	if !n.state.isPrivate() || len(n.state.listRelayAddresses()) > 0 {
		n.unreachableSince = 0
	} else if n.unreachableSince == 0 {
		n.unreachableSince = readClock()
	}
	if !n.state.isReachableOnlyByIPv6() {
		n.ipv6OnlySince = 0
	} else if n.ipv6OnlySince == 0 {
		n.ipv6OnlySince = readClock()
	}
	notify(n.transport.addressesChanged)
}

// runRounds maps the listening ports and runs dial-back rounds until the transport is closed.
func (n *natTraversal) runRounds() {
	t := n.transport
	backoff := sched.Backoff{First: roundRetryInterval, Max: maxRoundRetryInterval}
	var tested []multiaddr.Multiaddr
	var roundAt, lastRoundAt instant
	for {
		state := n.getState()
		mapped := n.mapper.listMappings(t.swarm, !state.isPublic())
		local := multiaddr.Unique(slices.Concat(mapped, t.listInterfaceAddresses()))
		if readClock() >= roundAt || !slices.EqualFunc(local, tested, multiaddr.Multiaddr.Equal) {
			delay := roundInterval
			if n.runRound(local) {
				backoff.Reset()
			} else {
				delay = backoff.NextDelay()
			}
			tested, lastRoundAt = local, readClock()
			roundAt = lastRoundAt + delay
			n.updateIPv4Member(madns.DefaultResolver)
		}
		select {
		case <-n.newHostObserved:
			// runObservations has its own rate limit.
			if state = n.getState(); (state.isPublic() || state.isPrivate()) && !n.hasUntestedHost() {
				roundAt = min(roundAt, lastRoundAt+maxRoundRetryInterval)
			} else {
				roundAt = min(roundAt, lastRoundAt+roundRetryInterval)
			}
		case <-time.After(min(roundAt-readClock(), addressPollInterval)):
		case <-n.ctx.Done():
			return
		}
	}
}

// runRound has members dial the node's possible addresses, among which are local. It reports whether the result needs no repetition.
func (n *natTraversal) runRound(local []multiaddr.Multiaddr) bool {
	testers, hosts := n.observeHosts(n.drawTesters())
	if len(testers) == 0 {
		testers, hosts = n.observeHosts(n.listRecentTesters())
	}
	if len(testers) == 0 {
		n.requestDials()
		return false
	}
	if len(n.transport.config.AdvertisedAddresses) == 0 && !slices.ContainsFunc(hosts, mayUseIPv4) {
		if host := n.observeIPv4Host(testers, testerCount); host != nil {
			hosts = slices.Insert(hosts, 0, host)
		}
	}
	n.mutex.Lock()
	if n.untestedHost != nil {
		hosts, n.untestedHost = multiaddr.Unique(append(hosts, n.untestedHost)), nil
	}
	n.observedHosts = hosts
	known := slices.Concat(local, n.state.confirmed, n.state.previous)
	n.mutex.Unlock()
	addresses := slices.Concat(joinHostsAndPorts(hosts, local), known, joinHostsAndPorts(hosts, known))
	if configured := n.transport.config.AdvertisedAddresses; len(configured) > 0 {
		addresses, _ = parseAddresses(configured)
	}
	candidates := selectCandidates(addresses)
	confirmed, isConclusive := evaluateRound(candidates, n.collectVotes(testers, candidates))
	if !isConclusive {
		return len(candidates) == 0
	}
	n.changeState(func(state *reachability) { state.addRound(confirmed) })
	state := n.getState()
	return len(confirmed) > 0 || state.isPrivate()
}

// CheckReachable returns nil if peers can connect to this node, directly or through a relay, and otherwise an error that wraps
// ErrNotReachable and names the remedy. Without NATTraversal it returns nil. It may call Config.ListPeers, and does no I/O.
func (t *Transport) CheckReachable() error {
	n := t.nat
	if n == nil {
		return nil
	}
	configured, _ := parseAddresses(t.config.AdvertisedAddresses)
	switch state := n.getState(); {
	case state.isPublic(), len(state.listRelayAddresses()) > 0:
		return nil
	case state.isPrivate() && len(configured) > 0:
		return fmt.Errorf("%w: members failed to dial its configured addresses %v; correct peers.advertise, or forward the TCP port on the router",
			ErrNotReachable, configured)
	case state.isPrivate():
		return fmt.Errorf("%w: a peer failed to dial it and no member acts as its relay; forward the TCP port of %v on the router, or enable UPnP on it",
			ErrNotReachable, t.config.ListenAddresses)
	case n.hasPublicInbound.Load(), n.members.isPrivateNetwork(), n.hasOnlyPrivatePeers(), len(configured) > 0 && len(selectCandidates(configured)) == 0:
		// No round has a result if no peer serves dial-backs, or for private addresses.
		return nil
	}
	return fmt.Errorf("%w yet: no peer has confirmed one of its addresses %v; if no member with a public address has NAT traversal on, open or forward the TCP port and set peers.advertise",
		ErrNotReachable, t.GetAddresses())
}

// hasOnlyPrivatePeers recognizes a private network whose members advertise host names.
func (n *natTraversal) hasOnlyPrivatePeers() bool {
	conns := n.host.Network().Conns()
	return len(conns) > 0 && !slices.ContainsFunc(conns, func(conn network.Conn) bool { return manet.IsPublicAddr(conn.RemoteMultiaddr()) })
}

// GetReachabilityAlarm is CheckReachable for a node whose dial-backs have failed, and that has had no relay for alarmGracePeriod.
// It also reports one that has been reachable only by IPv6 for as long, in a network with a public IPv4 address. Otherwise it returns nil.
func (t *Transport) GetReachabilityAlarm() error {
	if t.nat == nil {
		return nil
	}
	t.nat.mutex.Lock()
	since, ipv6OnlySince, ipv4Member, ipv4Kind := t.nat.unreachableSince, t.nat.ipv6OnlySince, t.nat.ipv4Member, mayHaveIPv4
	if t.nat.state.isPublic() { // Every member of a network without IPv4 is public only by IPv6.
		ipv4Kind = hasIPv4
	}
	t.nat.mutex.Unlock()
	if ipv6OnlySince != 0 && readClock()-ipv6OnlySince >= alarmGracePeriod &&
		(t.nat.members.hasPublicAddress(ipv4Kind) || t.nat.members.getAddressKinds(ipv4Member)&mayHaveIPv4 != 0) {
		if len(t.config.AdvertisedAddresses) == 0 {
			return fmt.Errorf("%w without IPv6: no member with IPv4 acts as its relay; forward the TCP port of %v on the router, or enable UPnP on it",
				ErrNotReachable, t.config.ListenAddresses)
		}
		// Testers dial a newcomer only at the IP address that it connects from, so its first round may confirm only one family.
		if readClock()-ipv6OnlySince >= roundInterval+alarmGracePeriod {
			return fmt.Errorf("%w without IPv6: members have confirmed no IPv4 address among %v; advertise one and forward its TCP port, or remove peers.advertise to use relays",
				ErrNotReachable, t.config.AdvertisedAddresses)
		}
	}
	if since == 0 || readClock()-since < alarmGracePeriod {
		return nil
	}
	return t.CheckReachable()
}
