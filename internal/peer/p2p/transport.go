// Package p2p implements transport.Transport on go-libp2p. docs/networking.md describes the wire format and the limits.
//
// libp2p dials, authenticates and traverses NAT. Requests and replies travel in this package's frames directly on the
// TLS session, and libp2p's own streams in a yamux session inside those frames.
//
// Invariants:
//   - Call never blocks, and runs its callback exactly once, with no mutex held.
//   - The lock order is Transport.evictionMutex, Transport.mutex, remote.mutex, then the budget or the limiter.
//   - Only one connection's own reader and writer ever wait for its peer.
package p2p

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	libp2ptransport "github.com/libp2p/go-libp2p/core/transport"
	blankhost "github.com/libp2p/go-libp2p/p2p/host/blank"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

const (
	defaultMaxConnections = 256
	// maxTimeout keeps deadlines from overflowing.
	maxTimeout = 30 * 24 * time.Hour
)

// Config configures a Transport.
type Config struct {
	Key identity.PrivateKey
	// Network is the authority's public key. Peers of other networks are rejected in the handshake.
	Network identity.PublicKey
	// ListenAddresses are TCP multiaddresses. With none, the transport only dials.
	ListenAddresses []string
	// AdvertisedAddresses, unless empty, replace the detected addresses.
	AdvertisedAddresses []string
	// MaxConnections is the number of connections, besides those to neighbors, above which idle ones are closed. 0 selects 256.
	MaxConnections int
	// GetNeighbors, unless nil, returns the peers whose connections stay open while idle, at most maxNeighborCount. Nobody modifies a result.
	GetNeighbors func() map[identity.PublicKey]bool
	// IsMember, unless nil, tells members from other keys, whose requests share a small part of the buffers. It is not asked again about a connected member.
	IsMember func(identity.PublicKey) bool
	// IsHeartbeat, unless nil, selects the requests that get a connection of their own if large messages delay them.
	IsHeartbeat func(kind uint8) bool
	// UploadBytesPerSecond limits the frames sent to all peers. 0 is unlimited.
	UploadBytesPerSecond int64
	// NATTraversal enables port mapping, reachability detection, relaying and hole punching, which make a node behind a home
	// router reachable. It is off by default because it sends port mapping requests to the local network and costs memory
	// for each connection. Turn it on for every node of a network on the Internet. See journal/decisions/transport.md.
	NATTraversal bool
	// ListPeers yields the current members, which may ask to be dialed. With NATTraversal, they are the candidate relays, and only they may use this node as a relay.
	ListPeers iter.Seq[transport.Peer]
	// FindPeerAddresses returns those of the member of ListPeers with a key, or nil. ListPeers requires it.
	FindPeerAddresses func(identity.PublicKey) []string
	// ListPeerChanges, unless nil, returns what has changed in ListPeers since its previous call. It returns false if it cannot tell.
	ListPeerChanges func() (transport.PeerChanges, bool)
	// OnAddressesChanged, unless nil, receives each new result of GetAddresses. Calls do not overlap.
	OnAddressesChanged func(addresses []string)
	Logger             *slog.Logger
}

// Filter decides whether to drop the messages from and to peer. It must not block or call the Transport.
type Filter = func(peer identity.PublicKey) (dropInbound, dropOutbound bool)

// Transport implements transport.Transport.
type Transport struct {
	config    Config
	publicKey identity.PublicKey
	logger    *slog.Logger
	swarm     *swarm.Swarm
	// extraDialers never dial from the listening port, which allows only one connection per peer.
	extraDialers [kindCount]*tcp.TcpTransport
	resources    resourceManager
	budget       inboundBudget
	// getTCPState is replaced by tests.
	getTCPState func(*socket) (tcpState, bool)
	// limiter is nil without an upload limit.
	limiter *uploadLimiter
	// nat is nil without NATTraversal.
	nat *natTraversal
	// members is unusable without Config.ListPeers.
	members        *memberCache
	requestedDials counter
	// closers are closed in reverse order.
	closers   []io.Closer
	closeOnce sync.Once
	closed    chan struct{}
	// addressesChanged receives when the result of GetAddresses may have changed.
	addressesChanged chan struct{}

	handler                              atomic.Pointer[transport.Handler]
	filter                               atomic.Pointer[Filter]
	lastReclaimAt, lastOutsiderReclaimAt atomic.Int64
	// handshakeCount counts the connections that have been authenticated.
	handshakeCount atomic.Int64
	// idleSweepCount counts the sweeps since the last message of a read or a write.
	idleSweepCount atomic.Int32
	// neighbors has the latest result of Config.GetNeighbors.
	neighbors atomic.Pointer[map[identity.PublicKey]bool]
	// evictionMutex keeps concurrent evictions from retiring more connections than necessary.
	evictionMutex sync.Mutex

	// mutex protects remotes.
	mutex   sync.RWMutex
	remotes map[identity.PublicKey]*remote
}

var _ transport.Transport = (*Transport)(nil)

// New starts a transport. It fails unless it can listen on every address of config.ListenAddresses.
func New(config Config) (*Transport, error) {
	if config.MaxConnections < 0 || config.UploadBytesPerSecond < 0 {
		return nil, fmt.Errorf("connection limit %d and upload limit %d bytes/s must not be negative", config.MaxConnections, config.UploadBytesPerSecond)
	}
	if config.ListPeers != nil && config.FindPeerAddresses == nil {
		return nil, errors.New("Config.ListPeers requires Config.FindPeerAddresses")
	}
	config.MaxConnections = cmp.Or(config.MaxConnections, defaultMaxConnections)
	t := &Transport{
		config:    config,
		publicKey: config.Key.Public(),
		logger:    cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		resources: resourceManager{
			sockets: socketCounter{
				counter:    counter{unit: "inbound sockets", limit: int64(config.MaxConnections + maxNeighborCount + maxExtraSocketCount)},
				heldCounts: map[source]int{},
			},
			extraSockets: [kindCount]counter{
				kindBulk:      {unit: "outbound bulk sockets", limit: int64(config.MaxConnections)},
				kindHeartbeat: {unit: "outbound heartbeat sockets", limit: int64(config.MaxConnections)},
				kindParallel:  {unit: "outbound parallel sockets", limit: int64(config.MaxConnections + maxParallelDialCount)},
			},
			memberWindows:   counter{unit: "bytes of members' stream windows", limit: maxMemberWindowBytes},
			outsiderWindows: counter{unit: "bytes of other keys' stream windows", limit: maxOutsiderWindowBytes},
			windowGrowth:    counter{unit: "bytes of enlarged stream windows", limit: maxWindowGrowthBytes},
		},
		members:          newMemberCache(&config, config.Key.Public()),
		requestedDials:   counter{unit: "requested dials", limit: maxRequestedDialCount},
		getTCPState:      (*socket).getTCPState,
		closed:           make(chan struct{}),
		addressesChanged: make(chan struct{}, 1),
		remotes:          map[identity.PublicKey]*remote{},
	}
	t.resources.sockets.findRemote = t.findAuthenticatedRemote
	t.updateNeighbors()
	if config.UploadBytesPerSecond > 0 {
		t.limiter = newUploadLimiter(config.UploadBytesPerSecond)
	}
	if err := t.start(); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	go t.runSweeper()
	return t, nil
}

func (t *Transport) start() error {
	addresses, err := parseAddresses(t.config.ListenAddresses)
	if err != nil {
		return fmt.Errorf("listen address: %w", err)
	}
	if t.config.NATTraversal {
		if err := checkPortsAreFree(addresses); err != nil {
			return err
		}
	}
	bus := eventbus.NewBus()
	var upgrader libp2ptransport.Upgrader
	if t.swarm, upgrader, err = t.newSwarm(bus); err != nil {
		return fmt.Errorf("start libp2p: %w", err)
	}
	for _, kind := range []connectionKind{kindBulk, kindParallel, kindHeartbeat} {
		if t.extraDialers[kind], _, err = t.newTCPTransport(kind); err != nil {
			return fmt.Errorf("start libp2p: %w", err)
		}
	}
	t.swarm.Notify(&network.NotifyBundle{
		ConnectedF:    func(_ network.Network, conn network.Conn) { t.adoptConnection(conn) },
		DisconnectedF: func(_ network.Network, conn network.Conn) { t.forgetPeer(conn.RemotePeer()) },
	})
	if t.config.NATTraversal {
		err = t.addNATTraversal(bus, upgrader)
	} else {
		err = t.addCircuitTransport(blankhost.NewBlankHost(t.swarm), upgrader)
	}
	if err != nil {
		return fmt.Errorf("start libp2p: %w", err)
	}
	if err := t.listen(addresses); err != nil {
		return err
	}
	if t.nat != nil {
		go t.nat.runRounds()
	}
	if t.nat != nil && len(t.config.AdvertisedAddresses) == 0 {
		go t.nat.runObservations()
		go t.nat.runIPv4Observations()
	}
	if len(t.config.AdvertisedAddresses) == 0 && (t.nat != nil || slices.ContainsFunc(addresses, manet.IsIPUnspecified)) {
		go t.reportAddresses()
	}
	return nil
}

// Serve implements transport.Transport.
func (t *Transport) Serve(handler transport.Handler) { t.handler.Store(&handler) }

// Call implements transport.Transport.
func (t *Transport) Call(peer transport.Peer, class transport.Class, request transport.Message, timeout time.Duration, done func(transport.Message, error)) {
	if err := t.startCall(peer, class, request, timeout, done); err != nil {
		done(transport.Message{}, err)
	}
}

func (t *Transport) startCall(peer transport.Peer, class transport.Class, request transport.Message, timeout time.Duration, done func(transport.Message, error)) error {
	if err := checkMessageSize(request); err != nil {
		return err
	}
	if class >= transport.ClassCount {
		return fmt.Errorf("traffic class %d is not below %d", class, transport.ClassCount)
	}
	now, size := readClock(), getMessageSize(request)
	call := &call{size: size, startedAt: now, done: done}
	call.outgoing = outgoing{frameType: frameRequest, lane: selectLane(class, size), deadline: now + min(max(timeout, 0), maxTimeout), message: request}
	isHeartbeat := t.config.IsHeartbeat != nil && t.config.IsHeartbeat(request.Kind)
	if isHeartbeat {
		call.delayedAt = now + (call.deadline-now)/heartbeatDelayDivisor
	}
	_, call.isDropped = t.applyFilter(peer.PublicKey)

	r := t.lockRemote(peer.PublicKey)
	defer r.mutex.Unlock()
	hasNewAddresses := r.updateAddressesLocked(peer.Addresses)
	switch usage := r.outbound[class]; {
	case t.isClosed():
		return errTransportClosed
	case !usage.hasRoom(size):
		return fmt.Errorf("%w: %d calls of class %d with %d bytes are in flight to %s", transport.ErrOverloaded, usage.count, class, usage.bytes, r.key)
	case call.isDropped:
		r.addCallLocked(call, now)
	case r.current != nil && isHeartbeat:
		r.addCallLocked(call, now)
		r.chooseHeartbeatLocked(now).assignCallLocked(call, now)
		if timeout < dialTimeout && !r.current.isNear { // On a full link, a dial after the first delay would outlast the lease.
			call.delayedAt = now
			r.dialForDelayedHeartbeatLocked(now)
		}
	case r.current != nil:
		r.addCallLocked(call, now)
		t.chooseConnectionLocked(r, request.ExtraConnectionCount, class, now).assignCallLocked(call, now)
	case now < r.redialAt:
		return r.dialError
	default:
		r.addCallLocked(call, now)
		if r.dialCount == 0 || hasNewAddresses && r.dialCount < maxPeerDialCount {
			r.dialCount++
			go t.dial(r, r.addresses)
		}
	}
	return nil
}

// IsConnected implements transport.Transport.
func (t *Transport) IsConnected(publicKey identity.PublicKey) bool {
	r := t.findRemote(publicKey)
	if r == nil {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.current != nil
}

// HasProgressed implements transport.ProgressReporter.
func (t *Transport) HasProgressed(publicKey identity.PublicKey, interval time.Duration) bool {
	r := t.findRemote(publicKey)
	if dropsInbound, dropsOutbound := t.applyFilter(publicKey); r == nil || dropsInbound || dropsOutbound {
		return false
	}
	progressAt := instant(r.progressAt.Load())
	return progressAt != 0 && readClock()-progressAt <= interval && t.IsConnected(publicKey)
}

// GetHandshakeCount returns the number of inbound and outbound connections that have been authenticated.
func (t *Transport) GetHandshakeCount() int64 { return t.handshakeCount.Load() }

// SetFilter silently drops the requests and replies that filter selects, on open and on new connections. nil removes the filter.
func (t *Transport) SetFilter(filter Filter) { t.filter.Store(&filter) }

func (t *Transport) applyFilter(peer identity.PublicKey) (dropInbound, dropOutbound bool) {
	if filter := t.filter.Load(); filter != nil && *filter != nil {
		return (*filter)(peer)
	}
	return false, false
}

var errTransportClosed = fmt.Errorf("%w: the local transport is closed", transport.ErrUnreachable)

// Close closes the listeners and connections, and fails all calls in flight. It does not wait for handlers.
func (t *Transport) Close() (err error) {
	t.closeOnce.Do(func() {
		close(t.closed)
		for _, closer := range slices.Backward(t.closers) {
			err = errors.Join(err, closer.Close())
		}
		for _, r := range t.listRemotes() {
			r.mutex.Lock()
			failed := r.removeCallsLocked(func(*call) bool { return true })
			r.mutex.Unlock()
			failCalls(failed, errTransportClosed)
		}
	})
	return err
}

func (t *Transport) isClosed() bool {
	select {
	case <-t.closed:
		return true
	default:
		return false
	}
}

func (t *Transport) findRemote(key identity.PublicKey) *remote {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.remotes[key]
}

// lockRemote returns the remote of key, which it creates if necessary, with its mutex held.
func (t *Transport) lockRemote(key identity.PublicKey) *remote {
	for {
		r := t.findRemote(key)
		if r == nil {
			t.mutex.Lock()
			if r = t.remotes[key]; r == nil {
				r = &remote{key: key, calls: map[uint32]*call{}}
				r.isMember.Store(t.config.IsMember == nil)
				t.remotes[key] = r
			}
			t.mutex.Unlock()
		}
		r.mutex.Lock()
		if !r.isRemoved {
			return r
		}
		r.mutex.Unlock()
	}
}

func (t *Transport) removeIfUnused(r *remote) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isRemoved || len(r.connections)+len(r.calls)+r.dialCount > 0 || r.inbound != [transport.ClassCount]usage{} || readClock() < r.redialAt {
		return
	}
	r.isRemoved = true
	delete(t.remotes, r.key)
}
