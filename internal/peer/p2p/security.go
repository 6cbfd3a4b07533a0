package p2p

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/sec"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

const (
	// securityProtocol names the handshake within this process. See negotiatedConn.
	securityProtocol = "/fenwick/tls"
	// fallbackProtocol is the ALPN value that two peers select if they have no multiplexer in common.
	fallbackProtocol = "libp2p"
)

// security runs a TLS 1.3 handshake on a socket, which each end signs with its node key. A certificate only carries that key
// and the wire version, so neither its signature nor its dates are checked. See journal/decisions/cold-connections.md.
type security struct {
	certificate tls.Certificate
	localID     peer.ID
	// multiplexers are in order of preference.
	multiplexers []protocol.ID
}

var _ sec.SecureTransport = (*security)(nil)

func newSecurity(key identity.PrivateKey, multiplexers ...protocol.ID) (*security, error) {
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "fenwick", OrganizationalUnit: []string{strconv.Itoa(wireVersion)}},
		NotBefore: time.Date(1950, time.January, 1, 0, 0, 0, 0, time.UTC),
		NotAfter:  time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC), // RFC 5280's value for no expiry
	}
	signer := key.Ed25519()
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, signer.Public(), signer)
	certificate := tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: signer}
	return &security{certificate: certificate, localID: derivePeerID(key.Public()), multiplexers: multiplexers}, err
}

func (*security) ID() protocol.ID { return securityProtocol }

func (s *security) SecureInbound(ctx context.Context, conn net.Conn, id peer.ID) (sec.SecureConn, error) {
	return s.runHandshake(ctx, conn, id, tls.Server)
}

func (s *security) SecureOutbound(ctx context.Context, conn net.Conn, id peer.ID) (sec.SecureConn, error) {
	return s.runHandshake(ctx, conn, id, tls.Client)
}

// runHandshake accepts only the peer expectedID, or any peer if that is empty.
func (s *security) runHandshake(ctx context.Context, conn net.Conn, expectedID peer.ID, newSession func(net.Conn, *tls.Config) *tls.Conn) (sec.SecureConn, error) {
	if negotiated, isWrapped := conn.(*negotiatedConn); isWrapped {
		conn = negotiated.Conn
	}
	secured, startTime := &securedConn{security: s, socket: newSocket(conn)}, time.Now()
	secured.Conn = newSession(secured.socket, &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{s.certificate},
		// There is no chain to verify. TLS still verifies the handshake's signature with the certificate's key.
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) (err error) {
			secured.remoteKey, secured.remoteID, err = identifyPeer(state.PeerCertificates, expectedID)
			return err
		},
		SessionTicketsDisabled: true,
		// Records are public, so recorded traffic needs no post-quantum secrecy. ML-KEM would add a quarter to a handshake's CPU time, and 2 kB.
		CurvePreferences: []tls.CurveID{tls.X25519},
		NextProtos:       append(protocol.ConvertToStrings(s.multiplexers), fallbackProtocol),
	})
	if err := secured.HandshakeContext(ctx); err != nil {
		return nil, explainHandshakeError(err) // The upgrader closes conn.
	}
	secured.handshakeTime = time.Since(startTime)
	if secured.ConnState().StreamMultiplexer == "" {
		return nil, explainIncompatibility(secured.ConnectionState())
	}
	return secured, nil
}

// identifyPeer returns the node key in a peer's certificates. It must be that of expectedID, unless that is empty.
func identifyPeer(certificates []*x509.Certificate, expectedID peer.ID) (crypto.PubKey, peer.ID, error) {
	if len(certificates) != 1 {
		return nil, "", fmt.Errorf("peer sent %d TLS certificates, expected 1", len(certificates))
	}
	rawKey, isEd25519 := certificates[0].PublicKey.(ed25519.PublicKey)
	if !isEd25519 {
		return nil, "", fmt.Errorf("peer's TLS certificate has a key of type %v, expected Ed25519", certificates[0].PublicKeyAlgorithm)
	}
	key, err := crypto.UnmarshalEd25519PublicKey(rawKey)
	if err != nil {
		return nil, "", err
	}
	id, err := peer.IDFromPublicKey(key)
	if err == nil && expectedID != "" && id != expectedID {
		err = sec.ErrPeerIDMismatch{Expected: expectedID, Actual: id}
	}
	return key, id, err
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
