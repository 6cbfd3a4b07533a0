package p2p

import (
	"errors"
	"strings"
	"testing"

	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	"github.com/multiformats/go-multiaddr"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

func expectIncompatibility(t *testing.T, err error, expectedReason string) {
	t.Helper()
	if actual, found := errors.AsType[*transport.IncompatibleError](err); !found || !strings.Contains(actual.Reason, expectedReason) {
		t.Errorf("error is %v, expected an incompatibility with %q", err, expectedReason)
	}
}

func TestDialerNamesTheVersionOfAnOldPeer(t *testing.T) {
	key, multiplexers := identity.GenerateKey(), []upgrader.StreamMuxer{{ID: "/fenwick/5/network"}}
	security, err := libp2ptls.New(libp2ptls.ID, convertPrivateKey(key), multiplexers)
	expectError(t, err, nil)
	connectionUpgrader, err := upgrader.New([]sec.SecureTransport{security}, multiplexers, nil, nil, nil)
	expectError(t, err, nil)
	oldPeer, err := tcp.NewTCPTransport(connectionUpgrader, nil, nil)
	expectError(t, err, nil)
	listener, err := oldPeer.Listen(multiaddr.StringCast("/ip4/127.0.0.1/tcp/0"))
	expectError(t, err, nil)
	defer listener.Close()
	peer := transport.Peer{PublicKey: key.Public(), Addresses: []string{listener.Multiaddr().String()}}
	expectIncompatibility(t, callPeer(startNode(t, 1, Config{}), peer, testTimeout), "version 5 or older, and this node has version 6")
}
