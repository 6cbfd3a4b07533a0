package p2p

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
)

func createSecurity(t *testing.T) *security {
	created, err := newSecurity(identity.GenerateKey(), "/test")
	if err != nil {
		t.Fatal(err)
	}
	return created
}

// connectOverPipe returns the errors of both sides of a handshake in which client expects the peer expectedID.
func connectOverPipe(t *testing.T, client, server *security, expectedID peer.ID) error {
	clientEnd, serverEnd := net.Pipe()
	serverErrors := make(chan error)
	go func() {
		_, err := server.SecureInbound(t.Context(), serverEnd, "")
		_, _ = io.Copy(io.Discard, serverEnd)
		serverErrors <- err
	}()
	// A pipe has no buffer, so an alert can wait for a peer that is still writing.
	deadlineErr := clientEnd.SetDeadline(time.Now().Add(time.Minute))
	_, err := client.SecureOutbound(t.Context(), clientEnd, expectedID)
	return errors.Join(deadlineErr, err, clientEnd.Close(), <-serverErrors)
}

func TestHandshakeIgnoresWallClocks(t *testing.T) {
	startedAhead := createSecurity(t)
	synctest.Test(t, func(t *testing.T) { // The clock starts in the year 2000.
		startedBehind := createSecurity(t)
		for _, elapsed := range []time.Duration{0, 200 * 365 * 24 * time.Hour} {
			time.Sleep(elapsed)
			if err := connectOverPipe(t, startedBehind, startedAhead, startedAhead.localID); err != nil {
				t.Errorf("handshake in the year %d failed: %v", time.Now().Year(), err)
			}
		}
	})
}

func TestHandshakeRefusesAnotherKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		err := connectOverPipe(t, createSecurity(t), createSecurity(t), createSecurity(t).localID)
		if _, ok := errors.AsType[sec.ErrPeerIDMismatch](err); !ok {
			t.Errorf("handshake returned %v, expected a peer ID mismatch", err)
		}
	})
}

// expectRefusalInBothRoles runs a handshake with invalid as the server, and one with it as the client.
func expectRefusalInBothRoles(t *testing.T, invalid *security, expectedText string) {
	t.Helper()
	valid := createSecurity(t)
	for role, err := range map[string]error{
		"server": connectOverPipe(t, valid, invalid, invalid.localID),
		"client": connectOverPipe(t, invalid, valid, valid.localID),
	} {
		if err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("handshake with an invalid %s returned %v, expected an error with %q", role, err, expectedText)
		}
	}
}

func TestHandshakeRefusesCopiedCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		impostor := createSecurity(t)
		impostor.certificate.PrivateKey = identity.GenerateKey().Ed25519()
		expectRefusalInBothRoles(t, impostor, "invalid signature")
	})
}

func TestHandshakeRefusesOtherKeyTypesAndChains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		expectError(t, err, nil)
		encoded, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
		expectError(t, err, nil)
		invalid := createSecurity(t)
		nodeCertificate := invalid.certificate.Certificate[0]
		invalid.certificate.Certificate, invalid.certificate.PrivateKey = [][]byte{encoded}, key
		expectRefusalInBothRoles(t, invalid, "expected Ed25519")
		invalid.certificate.Certificate = [][]byte{encoded, nodeCertificate}
		expectRefusalInBothRoles(t, invalid, "2 TLS certificates")
	})
}

func TestDialerStartsWithClientHello(t *testing.T) {
	listener, err := manet.Listen(multiaddr.StringCast("/ip4/127.0.0.1/tcp/0"))
	expectError(t, err, nil)
	defer listener.Close()
	silentPeer := transport.Peer{PublicKey: identity.GenerateKey().Public(), Addresses: []string{listener.Multiaddr().String()}}
	startTestCall(startNode(t, 1, Config{}), silentPeer, transport.ClassRead, transport.Message{}, testTimeout)
	conn, err := listener.Accept()
	expectError(t, err, nil)
	defer conn.Close()
	const handshakeRecordType = 22
	var recordType [1]byte
	if _, err := conn.Read(recordType[:]); err != nil || recordType[0] != handshakeRecordType {
		t.Errorf("first byte is %d with error %v, expected %d", recordType[0], err, handshakeRecordType)
	}
}
