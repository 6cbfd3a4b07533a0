package p2p

import (
	"context"
	"strings"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	libp2ptransport "github.com/libp2p/go-libp2p/core/transport"
	manet "github.com/multiformats/go-multiaddr/net"
)

const (
	// multistreamHeader is the first line of a multistream-select exchange. Each line follows its length.
	multistreamHeader = "\x13/multistream/1.0.0\n"
	// securitySelection is what either end would send to agree on securityProtocol.
	securitySelection = multistreamHeader + string(rune(len(securityProtocol)+1)) + securityProtocol + "\n"
)

// negotiatedConn answers the negotiation of the security protocol from memory. libp2p's upgrader cannot skip it, although there is
// only one protocol, and on the wire it would take a round trip. The handshake then runs on Conn.
type negotiatedConn struct {
	manet.Conn
	selection *strings.Reader
}

func newNegotiatedConn(conn manet.Conn) *negotiatedConn {
	return &negotiatedConn{Conn: conn, selection: strings.NewReader(securitySelection)}
}

func (c *negotiatedConn) Read(buffer []byte) (int, error) { return c.selection.Read(buffer) }
func (c *negotiatedConn) Write(data []byte) (int, error)  { return len(data), nil }

// Stat implements network.ConnStat, by which a circuit reports its limits.
func (c *negotiatedConn) Stat() (statistics network.ConnStats) {
	if reporter, hasStatistics := c.Conn.(network.ConnStat); hasStatistics {
		statistics = reporter.Stat()
	}
	return statistics
}

// negotiatedUpgrader wraps each dialed and each accepted connection in a negotiatedConn.
type negotiatedUpgrader struct{ libp2ptransport.Upgrader }

func (u negotiatedUpgrader) Upgrade(ctx context.Context, transport libp2ptransport.Transport, conn manet.Conn, direction network.Direction,
	id peer.ID, scope network.ConnManagementScope) (libp2ptransport.CapableConn, error) {
	return u.Upgrader.Upgrade(ctx, transport, newNegotiatedConn(conn), direction, id, scope)
}

func (u negotiatedUpgrader) UpgradeGatedMaListener(transport libp2ptransport.Transport, listener libp2ptransport.GatedMaListener) libp2ptransport.Listener {
	return u.Upgrader.UpgradeGatedMaListener(transport, negotiatedListener{listener})
}

type negotiatedListener struct {
	libp2ptransport.GatedMaListener
}

func (l negotiatedListener) Accept() (manet.Conn, network.ConnManagementScope, error) {
	conn, scope, err := l.GatedMaListener.Accept()
	if err != nil {
		return nil, nil, err
	}
	return newNegotiatedConn(conn), scope, nil
}
