package p2p

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/sec"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
)

// fallbackProtocol is the ALPN value that two libp2p peers select if they have no multiplexer in common.
const fallbackProtocol = "libp2p"

// security runs libp2p's TLS handshake on a socket. It replaces libp2ptls.Transport, which has no option for its certificate:
// that is valid from an hour before its creation, so peers whose wall clocks differ by more reject each other.
type security struct {
	identity *libp2ptls.Identity
	localID  peer.ID
	// multiplexers are in order of preference.
	multiplexers []protocol.ID
}

var _ sec.SecureTransport = (*security)(nil)

func newSecurity(key crypto.PrivKey, localID peer.ID, multiplexers ...protocol.ID) (*security, error) {
	identity, err := libp2ptls.NewIdentity(key, libp2ptls.WithCertTemplate(&x509.Certificate{
		Subject:   pkix.Name{CommonName: "fenwick", OrganizationalUnit: []string{strconv.Itoa(wireVersion)}},
		NotBefore: time.Date(1950, time.January, 1, 0, 0, 0, 0, time.UTC),
		NotAfter:  time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC), // RFC 5280's value for no expiry
	}))
	return &security{identity: identity, localID: localID, multiplexers: multiplexers}, err
}

func (*security) ID() protocol.ID { return libp2ptls.ID }

func (s *security) SecureInbound(ctx context.Context, conn net.Conn, id peer.ID) (sec.SecureConn, error) {
	return s.runHandshake(ctx, conn, id, tls.Server)
}

func (s *security) SecureOutbound(ctx context.Context, conn net.Conn, id peer.ID) (sec.SecureConn, error) {
	return s.runHandshake(ctx, conn, id, tls.Client)
}

// runHandshake accepts only the peer expectedID, or any peer if that is empty.
func (s *security) runHandshake(ctx context.Context, conn net.Conn, expectedID peer.ID, newSession func(net.Conn, *tls.Config) *tls.Conn) (sec.SecureConn, error) {
	config, verifiedKeys := s.identity.ConfigForPeer(expectedID)
	// Records are public, so recorded traffic needs no post-quantum secrecy. ML-KEM would add a quarter to a handshake's CPU time, and 2 kB.
	config.CurvePreferences = []tls.CurveID{tls.X25519}
	config.NextProtos = append(protocol.ConvertToStrings(s.multiplexers), fallbackProtocol)
	socket, startTime := newSocket(conn), time.Now()
	secured := &securedConn{Conn: newSession(socket, config), security: s, socket: socket}
	err := secured.HandshakeContext(ctx)
	if err == nil { // Both roles require a certificate and resume no session, so the verification has sent the key.
		secured.handshakeTime, secured.remoteKey = time.Since(startTime), <-verifiedKeys
		secured.remoteID, err = peer.IDFromPublicKey(secured.remoteKey)
	}
	if err != nil {
		return nil, err // The upgrader closes conn.
	}
	if expectedID != "" && secured.ConnState().StreamMultiplexer == "" { // Only a dialer has a caller to tell.
		return nil, explainIncompatibility(secured.ConnectionState())
	}
	return secured, nil
}

// securedConn is an authenticated connection together with the socket below it.
type securedConn struct {
	*tls.Conn
	security      *security
	remoteID      peer.ID
	remoteKey     crypto.PubKey
	socket        *socket
	handshakeTime time.Duration
}

func (c *securedConn) LocalPeer() peer.ID             { return c.security.localID }
func (c *securedConn) RemotePeer() peer.ID            { return c.remoteID }
func (c *securedConn) RemotePublicKey() crypto.PubKey { return c.remoteKey }

func (c *securedConn) ConnState() network.ConnectionState {
	negotiated := protocol.ID(c.ConnectionState().NegotiatedProtocol)
	if !slices.Contains(c.security.multiplexers, negotiated) {
		return network.ConnectionState{}
	}
	return network.ConnectionState{StreamMultiplexer: negotiated, UsedEarlyMuxerNegotiation: true}
}
