package p2p

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/event"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/sec"
	libp2ptransport "github.com/libp2p/go-libp2p/core/transport"
	"github.com/libp2p/go-libp2p/p2p/host/peerstore/pstoremem"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	"github.com/multiformats/go-multiaddr"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// getProtocol returns the multiplexer's name. It holds the wire version and the network, so the TLS handshake rejects incompatible peers.
func (t *Transport) getProtocol() protocol.ID {
	return protocol.ID(fmt.Sprintf("/fenwick/%d/%s", wireVersion, t.config.Network))
}

func convertPrivateKey(key identity.PrivateKey) crypto.PrivKey {
	converted, _ := crypto.UnmarshalEd25519PrivateKey(key.Ed25519()) // It fails only for a key of the wrong length.
	return converted
}

// newTCPTransport assembles libp2p's TCP and TLS, with this package's framing as the stream multiplexer of each of kinds. It dials from new ports.
func (t *Transport) newTCPTransport(kinds ...connectionKind) (*tcp.TcpTransport, libp2ptransport.Upgrader, error) {
	var muxers []upgrader.StreamMuxer
	var protocols []protocol.ID
	for _, kind := range kinds {
		id := t.getProtocol() + protocolSuffixes[kind]
		protocols = append(protocols, id)
		muxers = append(muxers, upgrader.StreamMuxer{ID: id, Muxer: multiplexer{transport: t, kind: kind}})
	}
	security, err := newSecurity(t.config.Key, protocols...)
	if err != nil {
		return nil, nil, err
	}
	connectionUpgrader, err := upgrader.New([]sec.SecureTransport{security}, muxers, nil, &t.resources, nil)
	if err != nil {
		return nil, nil, err
	}
	connectionUpgrader = negotiatedUpgrader{evictingUpgrader{connectionUpgrader}}
	tcpTransport, err := tcp.NewTCPTransport(connectionUpgrader, &t.resources, nil, tcp.DisableReuseport())
	return tcpTransport, connectionUpgrader, err
}

// punchingTransport dials from the listening port only to punch a hole. All connections of a pair between the listening ports have
// one 4-tuple, so a dial would collide with the peer's own dial, or with a router's entry for a lost connection.
type punchingTransport struct {
	// TcpTransport listens, and dials from its port.
	*tcp.TcpTransport
	dialer *tcp.TcpTransport
}

func (p punchingTransport) Dial(ctx context.Context, address multiaddr.Multiaddr, id peer.ID) (libp2ptransport.CapableConn, error) {
	return p.DialWithUpdates(ctx, address, id, nil)
}

func (p punchingTransport) DialWithUpdates(ctx context.Context, address multiaddr.Multiaddr, id peer.ID, updates chan<- libp2ptransport.DialUpdate) (libp2ptransport.CapableConn, error) {
	isHolePunch, isClient, reason := network.GetSimultaneousConnect(ctx)
	if !isHolePunch {
		return p.dialer.DialWithUpdates(ctx, address, id, updates)
	}
	punch := func(ctx context.Context) (libp2ptransport.CapableConn, error) {
		return p.TcpTransport.DialWithUpdates(ctx, address, id, updates)
	}
	if isClient {
		return punch(ctx)
	}
	// If address is a forwarded port, the punch reaches the peer's listener, and both ends wait in the server role until the timeout.
	// The swarm joins all other dials of address to this one.
	return dialWithFallback(ctx, punch, func(ctx context.Context) (libp2ptransport.CapableConn, error) {
		return p.dialer.Dial(network.WithSimultaneousConnect(ctx, true, reason), address, id)
	})
}

// newSwarm returns libp2p's dialer and listener. The listener selects kindMain whenever a dialer offers it.
func (t *Transport) newSwarm(bus event.Bus) (*swarm.Swarm, libp2ptransport.Upgrader, error) {
	privateKey, id := convertPrivateKey(t.config.Key), derivePeerID(t.publicKey)
	dialer, connectionUpgrader, err := t.newTCPTransport(kindMain, kindBulk, kindParallel, kindHeartbeat)
	if err != nil {
		return nil, nil, err
	}
	tcpTransport := punchingTransport{dialer, dialer}
	if t.config.NATTraversal {
		if tcpTransport.TcpTransport, err = tcp.NewTCPTransport(connectionUpgrader, &t.resources, nil); err != nil {
			return nil, nil, err
		}
	}
	if err := setDialLimit(); err != nil {
		return nil, nil, err
	}
	peers, err := pstoremem.NewPeerstore()
	if err != nil {
		return nil, nil, err
	}
	created, err := swarm.NewSwarm(id, peers, bus, swarm.WithDialTimeout(dialTimeout), swarm.WithDialTimeoutLocal(dialTimeout),
		swarm.WithDialRanker(t.rankAddresses), swarm.WithUDPBlackHoleSuccessCounter(nil), swarm.WithIPv6BlackHoleSuccessCounter(nil))
	if err != nil {
		return nil, nil, errors.Join(err, peers.Close())
	}
	t.closers = append(t.closers, peers, created)
	err = errors.Join(peers.AddPrivKey(id, privateKey), peers.AddPubKey(id, privateKey.GetPublic()), created.AddTransport(tcpTransport))
	return created, connectionUpgrader, err
}

// multiplexer turns each connection that libp2p has authenticated into a connection of this package.
type multiplexer struct {
	transport *Transport
	kind      connectionKind
}

func (m multiplexer) NewConn(conn net.Conn, isServer bool, _ network.PeerScope) (network.MuxedConn, error) {
	secured := conn.(*securedConn)
	key, err := extractPublicKey(secured.RemotePeer())
	if err != nil {
		return nil, err
	}
	r := m.transport.lockRemote(key)
	defer r.mutex.Unlock()
	sameKind := slices.DeleteFunc(slices.Clone(r.connections), func(c *connection) bool { return c.kind != m.kind || c.kind != kindMain && c.isServer != isServer })
	if len(sameKind) >= maxPeerConnectionCount {
		go sameKind[0].closeWithCause(errRetired)
	}
	c := m.transport.startConnection(r, secured.Conn, secured.socket, isServer, secured.handshakeTime)
	c.kind = m.kind
	return muxedConn{c}, nil
}

// adoptConnection lets conn carry calls. It is idempotent.
func (t *Transport) adoptConnection(conn network.Conn) {
	var c *connection
	if !conn.As(&c) {
		return
	}
	if c.kind != kindMain {
		c.isHidden.Store(true)
		return
	}
	c.remote.mutex.Lock()
	isNew := !c.isAdopted
	if isNew {
		c.remote.adoptLocked(c, conn.RemoteMultiaddr(), bytes.Compare(t.publicKey[:], c.remote.key[:]) < 0)
	}
	c.remote.mutex.Unlock()
	if relayKey, isRelayed := extractRelayKey(conn.RemoteMultiaddr()); isNew && isRelayed {
		t.watchRelay(relayKey)
	}
	if isNew && t.exceedsConnectionLimit() {
		// The neighbors are unknown at a start, and may have changed since the last sweep.
		if t.updateNeighbors(); t.exceedsConnectionLimit() {
			t.evictConnections(readClock(), t.config.MaxConnections)
		}
	}
}

// forgetPeer removes the keys and protocols that libp2p has stored for a peer without connections.
func (t *Transport) forgetPeer(id peer.ID) {
	if len(t.swarm.ConnsToPeer(id)) == 0 {
		t.swarm.Peerstore().RemovePeer(id)
	}
}
