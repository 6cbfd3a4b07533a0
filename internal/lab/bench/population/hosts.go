package population

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/p2p"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
)

const pushTimeout = time.Minute

// FormatAddress returns the multiaddress of a TCP port on Config.Host. Port 0 selects a free one.
func (p *Population) FormatAddress(port int) string {
	if p.config.Host.Is6() {
		return fmt.Sprintf("/ip6/%s/tcp/%d", p.config.Host, port)
	}
	return fmt.Sprintf("/ip4/%s/tcp/%d", p.config.Host, port)
}

// hostSet is the sockets of a population.
type hostSet struct {
	table      *membertable.SharedTable
	transports map[placement.Position]*p2p.Transport
	// contact has a transport. It is the node's bootstrap peer, and pushes the records.
	contact         *identity.Member
	silentListener  net.Listener
	silentAddresses []string

	lastHeartbeat atomic.Pointer[wire.Heartbeat]
	replyBytes    atomic.Int64
	requestCount  atomic.Int64
}

// startHosts starts a transport for each of active that gets the node's heartbeats.
func startHosts(p *Population, active []*identity.Member) (*hostSet, error) {
	listener, err := net.Listen("tcp", netip.AddrPortFrom(p.config.Host, 0).String())
	if err != nil {
		return nil, err
	}
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_ = connection.Close() // Nothing was written.
		}
	}()
	h := &hostSet{
		table: p.table, transports: map[placement.Position]*p2p.Transport{}, silentListener: listener,
		silentAddresses: []string{p.FormatAddress(listener.Addr().(*net.TCPAddr).Port)},
	}
	targets := p.listHeartbeatTargets()
	for _, member := range active {
		if !slices.Contains(targets, member.Position()) {
			continue
		}
		host, err := p2p.New(p2p.Config{
			Key: p.deriveKey(member.Certificate.GetSerial()), Network: p.Network.Authority, ListenAddresses: []string{p.FormatAddress(0)},
		})
		if err != nil {
			return nil, errors.Join(err, h.close())
		}
		host.Serve(func(_ identity.PublicKey, _ transport.Class, request transport.Message) transport.Message {
			return h.handleRequest(member, request)
		})
		h.transports[member.Position()], h.contact = host, member
	}
	return h, nil
}

func (h *hostSet) close() error {
	err := h.silentListener.Close()
	for _, host := range h.transports {
		err = errors.Join(err, host.Close())
	}
	return err
}

func (h *hostSet) getAddresses(position placement.Position) []string {
	if host := h.transports[position]; host != nil {
		return host.GetAddresses()
	}
	return h.silentAddresses
}

func (h *hostSet) handleRequest(replier *identity.Member, request transport.Message) transport.Message {
	if wire.Method(request.Kind) == wire.MethodHeartbeat {
		heartbeat, err := wire.Decode[wire.Heartbeat](request)
		if err != nil {
			return wire.StatusMalformed.NewReply()
		}
		if !h.table.AdmitSender(&heartbeat.Sender) {
			return wire.StatusRefused.NewReply()
		}
		h.lastHeartbeat.Store(heartbeat)
	}
	reply := h.table.HandleRequest(replier, request)
	h.requestCount.Add(1)
	h.replyBytes.Add(int64(len(reply.Header)))
	return reply
}

// pushMember returns once the node has answered. It must follow the node's first heartbeat.
func (h *hostSet) pushMember(member *identity.Member) error {
	node, result := &h.lastHeartbeat.Load().Sender, make(chan error, 1)
	peer := transport.Peer{PublicKey: node.Certificate.PublicKey, Addresses: node.Addresses}
	request := wire.Encode(wire.MethodGossip, &wire.Gossip{Members: []identity.Member{*member}})
	h.transports[h.contact.Position()].Call(peer, transport.ClassControl, request, pushTimeout, func(_ transport.Message, err error) { result <- err })
	return <-result
}

// GetBootstrapAddress returns a value for the node's peers.bootstrap.
func (p *Population) GetBootstrapAddress() string {
	return p2p.FormatPeer(transport.Peer{PublicKey: p.hosts.contact.Certificate.PublicKey, Addresses: p.hosts.contact.Addresses})[0]
}

// IsNodeCurrent reports whether the node had every record and every tombstone at its last heartbeat.
func (p *Population) IsNodeCurrent() bool {
	heartbeat := p.hosts.lastHeartbeat.Load()
	return heartbeat != nil && heartbeat.FullDigest == p.table.ComputeFullDigest()
}

// GetTraffic returns the number of the node's requests that were answered, and the size of the replies.
func (p *Population) GetTraffic() (requestCount, replyBytes int64) {
	return p.hosts.requestCount.Load(), p.hosts.replyBytes.Load()
}
