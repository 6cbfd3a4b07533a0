package p2p

import (
	"errors"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/sec"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

func createSecurity(t *testing.T) *security {
	key := identity.GenerateKey()
	privateKey, err := crypto.UnmarshalEd25519PrivateKey(key.Ed25519())
	if err != nil {
		t.Fatal(err)
	}
	created, err := newSecurity(privateKey, derivePeerID(key.Public()), "/test")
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
