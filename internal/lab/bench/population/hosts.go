package population

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/p2p"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

const callTimeout = time.Minute

// FormatAddress returns the multiaddress of a TCP address.
func FormatAddress(address netip.AddrPort) string {
	multiaddress, _ := manet.FromNetAddr(net.TCPAddrFromAddrPort(address)) // It fails only for an invalid address.
	return multiaddress.String()
}

// hostSet is the sockets of a population. It is safe for concurrent use.
type hostSet struct {
	nodePosition    placement.Position
	node            transport.Peer
	silentListener  net.Listener
	silentAddresses []string

	lastHeartbeat                               atomic.Pointer[wire.Heartbeat]
	replyBytes, requestCount, rejectedDialCount atomic.Int64

	mutex      sync.RWMutex // protects transports
	transports map[placement.Position]*p2p.Transport
}

func newHostSet(node *identity.Certificate, nodeAddress netip.AddrPort) (*hostSet, error) {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(nodeAddress.Addr(), 0)))
	if err != nil {
		return nil, err
	}
	h := &hostSet{
		nodePosition: node.Position, node: transport.Peer{PublicKey: node.PublicKey, Addresses: []string{FormatAddress(nodeAddress)}},
		silentListener: listener, silentAddresses: []string{FormatAddress(netip.MustParseAddrPort(listener.Addr().String()))},
		transports: map[placement.Position]*p2p.Transport{},
	}
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			h.rejectedDialCount.Add(1)
			_ = connection.Close() // Nothing was written.
		}
	}()
	return h, nil
}

// startHost starts a transport for member if it is in the vicinity of the node.
func (p *Population) startHost(member *identity.Member) error {
	if !p.vicinity.addIfNear(&member.Certificate) {
		return nil
	}
	address := netip.AddrPortFrom(p.config.NodeAddress.Addr(), 0)
	neighbors := map[identity.PublicKey]bool{p.NodeCertificate.PublicKey: true}
	host, err := p2p.New(p2p.Config{
		Key: p.deriveKey(member.Certificate.GetSerial()), Network: p.Network.Authority, ListenAddresses: []string{FormatAddress(address)},
		GetNeighbors: func() map[identity.PublicKey]bool { return neighbors },
	})
	if err != nil {
		return err
	}
	position := member.Position()
	host.Serve(func(_ identity.PublicKey, class transport.Class, request transport.Message) transport.Message {
		return p.handleRequest(position, class, request)
	})
	p.hosts.mutex.Lock()
	defer p.hosts.mutex.Unlock()
	p.hosts.transports[position] = host
	return nil
}

// stop closes the transport of the member at position, if it has one.
func (h *hostSet) stop(position placement.Position) error {
	h.mutex.Lock()
	host := h.transports[position]
	delete(h.transports, position)
	h.mutex.Unlock()
	if host == nil {
		return nil
	}
	return host.Close()
}

func (h *hostSet) close() error {
	h.mutex.Lock()
	transports := h.transports
	h.transports = nil
	h.mutex.Unlock()
	err := h.silentListener.Close()
	for _, host := range transports {
		err = errors.Join(err, host.Close())
	}
	return err
}

func (h *hostSet) findTransport(position placement.Position) *p2p.Transport {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.transports[position]
}

func (h *hostSet) getAddresses(position placement.Position) []string {
	if position == h.nodePosition {
		return h.node.Addresses
	} else if host := h.findTransport(position); host != nil {
		return host.GetAddresses()
	}
	return h.silentAddresses
}

// sendToNode sends request from the member at sender, unless that has no transport. handleReply may be nil, and gets no failure.
func (h *hostSet) sendToNode(sender placement.Position, class transport.Class, request transport.Message, handleReply func(transport.Message)) {
	if host := h.findTransport(sender); host != nil {
		host.Call(h.node, class, request, callTimeout, func(reply transport.Message, err error) {
			if err == nil && handleReply != nil {
				handleReply(reply)
			}
		})
	}
}

// GetBootstrapAddress returns a value for the node's peers.bootstrap.
func (p *Population) GetBootstrapAddress() string {
	return p2p.FormatPeer(transport.Peer{PublicKey: p.contact.Certificate.PublicKey, Addresses: p.contact.Addresses})[0]
}

// IsNodeCurrent reports whether the node had every record and every tombstone at its last heartbeat.
func (p *Population) IsNodeCurrent() bool {
	heartbeat := p.hosts.lastHeartbeat.Load()
	return heartbeat != nil && heartbeat.FullDigest == p.table.ComputeFullDigest()
}

// Traffic counts what the node has asked of the population.
type Traffic struct {
	RequestCount, ReplyBytes int64
	// RejectedDialCount is the number of dials to members without a transport.
	RejectedDialCount int64
}

// GetTraffic returns the totals since the start.
func (p *Population) GetTraffic() Traffic {
	return Traffic{p.hosts.requestCount.Load(), p.hosts.replyBytes.Load(), p.hosts.rejectedDialCount.Load()}
}
