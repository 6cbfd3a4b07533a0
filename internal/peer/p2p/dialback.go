package p2p

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/multiformats/go-multiaddr"
	madns "github.com/multiformats/go-multiaddr-dns"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

// A node learns its public addresses from members that dial it back. libp2p's AutoNAT cannot replace these two protocols:
// it asks only members with a public address, of which there may be no other, and needs 4 connected observers for an address.

const (
	// observeProtocol has no request. Its reply is the requester's multiaddress as the server sees it.
	observeProtocol protocol.ID = "/fenwick/observe"
	// dialBackProtocol's request is a multiaddress. Its reply is one byte, dialBackFailure, dialBackSuccess or dialBackNoRoute. A refusal resets the stream.
	dialBackProtocol protocol.ID = "/fenwick/dial-back"

	dialBackFailure, dialBackSuccess, dialBackNoRoute = 0, 1, 2

	observeTimeout  = 3 * time.Second
	dialBackTimeout = 8 * time.Second
	// testerCount is the number of members that one round asks, so that one wrong answer is outvoted.
	testerCount       = 3
	maxCandidateCount = 8
	// These bound the dial-backs that a node performs at a time.
	maxMemberDialBackCount, maxOutsiderDialBackCount = 256, 32
)

func serveObservation(stream network.Stream) {
	_, _ = stream.Write(stream.Conn().RemoteMultiaddr().Bytes())
	_ = stream.Close()
}

func (n *natTraversal) serveDialBack(stream network.Stream) {
	result, err := n.performDialBack(stream)
	if err != nil {
		_ = stream.Reset()
		return
	}
	_, _ = stream.Write([]byte{result})
	_ = stream.Close()
}

// isDialBackAllowed limits a key that is no member to the host that it connects from, at observed.
// A member can make peers dial any address by advertising it.
func isDialBackAllowed(address, observed multiaddr.Multiaddr, isMember bool) bool {
	return isPublicDirectAddress(address) && (isMember || !isRelayAddress(observed) && address[0].Equal(&observed[0]))
}

func (n *natTraversal) performDialBack(stream network.Stream) (result byte, err error) {
	key, keyError := extractPublicKey(stream.Conn().RemotePeer())
	request, readError := readStream(stream, observeTimeout)
	address, parseError := multiaddr.NewMultiaddrBytes(request)
	if err := errors.Join(keyError, readError, parseError); err != nil {
		return 0, err
	}
	isMember, slot := n.members.isMember(key), &span{counter: &n.outsiderDialBacks}
	if isMember {
		slot.counter = &n.memberDialBacks
	}
	if !isDialBackAllowed(address, stream.Conn().RemoteMultiaddr(), isMember) {
		return 0, errors.New("the requester may not have this address dialed")
	}
	if err := slot.reserve(1); err != nil {
		return 0, err
	}
	defer slot.Done()
	ctx, cancel := context.WithTimeout(n.ctx, dialBackTimeout)
	defer cancel()
	if n.transport.probeAddresses(ctx, key, []multiaddr.Multiaddr{address}) != nil {
		if lacksIPv4Route(address) {
			return dialBackNoRoute, nil
		}
		return dialBackFailure, n.ctx.Err()
	}
	return dialBackSuccess, nil
}

// lacksIPv4Route reports whether address is IPv4 and this host has no route to it. Connecting a UDP socket sends no packet.
func lacksIPv4Route(address multiaddr.Multiaddr) bool {
	if address[0].Code() != multiaddr.P_IP4 {
		return false
	}
	socket, err := net.DialUDP("udp4", nil, &net.UDPAddr{IP: address[0].RawValue(), Port: 1})
	if err == nil {
		_ = socket.Close()
	}
	return errors.Is(err, syscall.ENETUNREACH)
}

// probeAddresses returns nil if a new connection to one of the public ones among addresses reaches key.
func (t *Transport) probeAddresses(ctx context.Context, key identity.PublicKey, addresses []multiaddr.Multiaddr) error {
	c, err := t.dialProbe(ctx, key, addresses)
	if err == nil {
		c.retire()
	}
	return err
}

// dialProbe returns a new connection to key at one of the public ones among addresses that pass filters. The caller must retire it.
func (t *Transport) dialProbe(ctx context.Context, key identity.PublicKey, addresses []multiaddr.Multiaddr, filters ...func(multiaddr.Multiaddr) bool) (*connection, error) {
	var candidates []multiaddr.Multiaddr
	for _, address := range addresses {
		resolved, _ := madns.Resolve(ctx, address) // A name without addresses is a failure.
		candidates = append(candidates, multiaddr.FilterAddrs(resolved, isPublicDirectAddress)...)
	}
	// A bulk connection leaves from a new port, and does not replace the main connection.
	return t.dialExtra(ctx, key, kindBulk, multiaddr.FilterAddrs(candidates, filters...))
}

// isPunched reports whether conn, which is direct, was dialed from a listening port.
func (n *natTraversal) isPunched(conn network.Conn) bool {
	return conn.Stat().Direction == network.DirOutbound && multiaddr.Contains(listPorts(n.host.Network().ListenAddresses()), conn.LocalMultiaddr()[1:])
}

func readStream(stream network.Stream, timeout time.Duration) ([]byte, error) {
	if err := stream.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(stream, identity.MaxAddressLength))
}

// askTester sends request on an existing connection, and returns the reply.
func (n *natTraversal) askTester(tester peer.ID, id protocol.ID, request []byte, timeout time.Duration) ([]byte, error) {
	ctx, cancel := context.WithTimeout(network.WithNoDial(n.ctx, string(id)), observeTimeout)
	defer cancel()
	stream, err := n.host.NewStream(ctx, tester, id)
	if err != nil {
		return nil, err
	}
	defer func() { _ = stream.Reset() }()
	if _, err := stream.Write(request); err != nil {
		return nil, err
	}
	if err := stream.CloseWrite(); err != nil {
		return nil, err
	}
	return readStream(stream, timeout)
}

// shufflePublicConns returns the direct main connections to public addresses in random order. It leaves out punched holes,
// through which a router admits one peer and nobody else.
func (n *natTraversal) shufflePublicConns() []network.Conn {
	conns := slices.DeleteFunc(n.host.Network().Conns(), func(conn network.Conn) bool {
		return conn.IsClosed() || !isPublicDirectAddress(conn.RemoteMultiaddr()) || n.isPunched(conn)
	})
	rand.Shuffle(len(conns), func(i, j int) { conns[i], conns[j] = conns[j], conns[i] })
	return conns
}

// drawTesters returns up to testerCount connected members that serve dial-backs.
func (n *natTraversal) drawTesters() []peer.ID {
	conns := n.shufflePublicConns()
	ipv4Conns := slices.DeleteFunc(slices.Clone(conns), func(conn network.Conn) bool {
		key, _ := extractPublicKey(conn.RemotePeer())
		return !usesIPv4(conn.RemoteMultiaddr()) && !slices.ContainsFunc(n.members.getPublicAddresses(key), usesIPv4)
	})
	return includeIPv4Tester(n.selectTesters(conns), n.selectTesters(ipv4Conns))
}

// includeIPv4Tester replaces the last of testers by one of ipv4Testers, which were drawn in the same order, unless it has one already.
// If all testers abstained, the round would reject a working IPv4 address.
func includeIPv4Tester(testers, ipv4Testers []peer.ID) []peer.ID {
	if len(testers) > 0 && len(ipv4Testers) > 0 && !slices.Contains(testers, ipv4Testers[0]) {
		testers[len(testers)-1] = ipv4Testers[0]
	}
	return testers
}

// selectTesters returns the first testerCount members among the peers of conns that serve dial-backs.
func (n *natTraversal) selectTesters(conns []network.Conn) (testers []peer.ID) {
	for _, conn := range conns {
		id := conn.RemotePeer()
		if len(testers) == testerCount || slices.Contains(testers, id) {
			continue
		}
		supported, _ := n.host.Peerstore().FirstSupportedProtocol(id, dialBackProtocol)
		if key, err := extractPublicKey(id); err == nil && supported != "" && n.members.isMember(key) {
			testers = append(testers, id)
		}
	}
	return testers
}

// observeHosts returns those of testers that answer, and the public IP addresses from which they see this node.
func (n *natTraversal) observeHosts(testers []peer.ID) (answering []peer.ID, hosts []multiaddr.Multiaddr) {
	observed := make([]multiaddr.Multiaddr, len(testers))
	var group sync.WaitGroup
	for index, tester := range testers {
		group.Go(func() {
			if reply, err := n.askTester(tester, observeProtocol, nil, observeTimeout); err == nil {
				observed[index], _ = multiaddr.NewMultiaddrBytes(reply)
			}
		})
	}
	group.Wait()
	for index, address := range observed {
		if isPublicDirectAddress(address) && manet.IsThinWaist(address) {
			answering, hosts = append(answering, testers[index]), append(hosts, address[:1:1])
		}
	}
	return answering, multiaddr.Unique(hosts)
}

// collectVotes has each of testers dial each of candidates.
func (n *natTraversal) collectVotes(testers []peer.ID, candidates []multiaddr.Multiaddr) []dialBackVotes {
	votes := make([]dialBackVotes, len(candidates))
	var mutex sync.Mutex
	var group sync.WaitGroup
	for _, tester := range testers {
		for index, candidate := range candidates {
			group.Go(func() {
				reply, _ := n.askTester(tester, dialBackProtocol, candidate.Bytes(), dialBackTimeout+observeTimeout)
				mutex.Lock()
				defer mutex.Unlock()
				if slices.Equal(reply, []byte{dialBackSuccess}) {
					votes[index].successCount++
				} else if slices.Equal(reply, []byte{dialBackFailure}) {
					votes[index].failureCount++
				} else if slices.Equal(reply, []byte{dialBackNoRoute}) {
					votes[index].noRouteCount++
				}
			})
		}
	}
	group.Wait()
	return votes
}

// listPorts returns the distinct /tcp/PORT parts of the direct ones among addresses.
func listPorts(addresses []multiaddr.Multiaddr) (ports []multiaddr.Multiaddr) {
	for _, address := range addresses {
		if len(address) == 2 && address[1].Code() == multiaddr.P_TCP {
			ports = append(ports, address[1:])
		}
	}
	return multiaddr.Unique(ports)
}

// joinHostsAndPorts returns each of hosts with each port of addresses.
func joinHostsAndPorts(hosts, addresses []multiaddr.Multiaddr) (joined []multiaddr.Multiaddr) {
	for _, port := range listPorts(addresses) {
		for _, host := range hosts {
			joined = append(joined, host.Encapsulate(port))
		}
	}
	return joined
}

// selectCandidates returns the first maxCandidateCount distinct public addresses without a relay.
func selectCandidates(addresses []multiaddr.Multiaddr) (candidates []multiaddr.Multiaddr) {
	for _, address := range addresses {
		if len(candidates) < maxCandidateCount && isPublicDirectAddress(address) && !multiaddr.Contains(candidates, address) {
			candidates = append(candidates, address)
		}
	}
	return candidates
}
