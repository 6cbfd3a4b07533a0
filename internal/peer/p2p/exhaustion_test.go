package p2p

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// The test only calls the resource manager. It opens no socket to these addresses.
func TestManyHostsCannotUseAllInboundSockets(t *testing.T) {
	const hostCount = 100
	resources := &startNode(t, 1, Config{}).resources
	reserveSocket := func(host string) error {
		_, err := resources.OpenConnection(network.DirInbound, true, multiaddr.StringCast("/ip4/"+host+"/tcp/1"))
		if err != nil && !errors.Is(err, network.ErrResourceLimitExceeded) {
			t.Fatal(err)
		}
		return err
	}
	expectError(t, reserveSocket("198.51.100.1"), nil)
	for index := range hostCount {
		for range resources.sockets.limit {
			if reserveSocket(fmt.Sprintf("192.0.2.%d", index)) != nil {
				break
			}
		}
	}
	if err := reserveSocket("198.51.100.2"); err != nil {
		t.Errorf("after %d hosts have opened sockets, another gets none: %v", hostCount, err)
	}
}

func TestSocketsOfOutsidersGiveWayToMembers(t *testing.T) {
	member, outsider := startNode(t, 1, Config{}), startNode(t, 2, Config{})
	server := startNode(t, 3, Config{IsMember: func(key identity.PublicKey) bool { return key == member.publicKey }})
	sockets := &server.resources.sockets
	expectError(t, callPeer(member, getPeer(server), testTimeout), nil)
	expectError(t, callPeer(outsider, getPeer(server), testTimeout), nil)
	_, hostAndPort, err := manet.DialArgs(multiaddr.StringCast(server.GetAddresses()[0]))
	expectError(t, err, nil)
	silent, err := net.Dial("tcp", hostAndPort)
	expectError(t, err, nil)
	defer func() { _ = silent.Close() }()
	waitUntil(t, "the silent socket is accepted", func() bool { return sockets.used.Load() == 3 })
	sockets.used.Add(sockets.limit - 3)
	// No socket is opened to these addresses.
	reserveSocket := func(index int, now instant) error {
		_, err := sockets.reserveSocket(findSource(multiaddr.StringCast(fmt.Sprintf("/ip4/192.0.2.%d/tcp/1", index))), now)
		return err
	}

	later := readClock() + 2*firstUseTimeout
	expectError(t, reserveSocket(1, later), nil)
	waitUntil(t, "the outsider is disconnected", func() bool { return !outsider.IsConnected(server.publicKey) })
	expectError(t, reserveSocket(2, later), nil)
	expectError(t, silent.SetReadDeadline(time.Now().Add(acknowledgementTimeout)), nil) // libp2p closes it after 15 s.
	if _, err := io.ReadAll(silent); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the silent socket is open, expected it to be closed")
	}
	// Only the member's socket and two new handshakes remain.
	expectError(t, reserveSocket(3, later), network.ErrResourceLimitExceeded)
	if !member.IsConnected(server.publicKey) {
		t.Error("the member is disconnected, expected it to keep its socket")
	}
}

// The test only calls the socket counter. It opens no socket to these addresses.
func TestKnownBugFloodOfHandshakesKeepsPeersOut(t *testing.T) {
	sockets := &startNode(t, 1, Config{}).resources.sockets
	reserveSocket := func(index int64, now instant) error {
		_, err := sockets.reserveSocket(findSource(multiaddr.StringCast(fmt.Sprintf("/ip4/198.18.%d.%d/tcp/1", index/256, index%256))), now)
		return err
	}
	now := readClock()
	for index := range sockets.limit {
		expectError(t, reserveSocket(index, now), nil)
	}
	symptom := reserveSocket(sockets.limit, now+firstUseTimeout/2)
	expectError(t, reserveSocket(sockets.limit+1, now+2*firstUseTimeout), nil)
	knownbug.Expect(t, "k76-outsiders-and-limits", symptom)
}
