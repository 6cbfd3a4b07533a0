package p2p

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peerstore"
	libp2ptransport "github.com/libp2p/go-libp2p/core/transport"
	"github.com/multiformats/go-multiaddr"
)

// On loopback, as at a forwarded port, the dial of a punch reaches the peer's listener, which also has the server role.
func TestHolePunchInServerRoleConnectsToListener(t *testing.T) {
	initiator, listener := startNode(t, 1, Config{}), startNode(t, 2, Config{})
	id := derivePeerID(listener.publicKey)
	initiator.swarm.Peerstore().AddAddr(id, multiaddr.StringCast(listener.GetAddresses()[0]), peerstore.TempAddrTTL)
	_, err := initiator.swarm.DialPeer(network.WithSimultaneousConnect(t.Context(), false, "hole-punching"), id)
	expectError(t, err, nil)
	expectError(t, callPeer(initiator, getPeer(listener), testTimeout), nil)
}

type fakeConn struct {
	libp2ptransport.CapableConn
	name     string
	isClosed bool
}

func (c *fakeConn) Close() error {
	c.isClosed = true
	return nil
}

func TestDialWithFallbackKeepsOneConnection(t *testing.T) {
	errPunch, errFallback := errors.New("punch failed"), errors.New("fallback failed")
	type dialOutcome struct {
		duration            time.Duration
		err                 error
		ignoresCancellation bool
	}
	const delay = holePunchFallbackDelay
	for _, testCase := range []struct {
		name              string
		punch, fallback   dialOutcome
		expectedName      string
		expectedError     error
		expectedDuration  time.Duration
		expectedDialCount int
	}{
		{"fast punch", dialOutcome{duration: delay / 2}, dialOutcome{}, "punch", nil, delay / 2, 1},
		{"refused punch", dialOutcome{err: errPunch}, dialOutcome{}, "", errPunch, 0, 1},
		{"punch at a listener", dialOutcome{duration: time.Hour}, dialOutcome{}, "fallback", nil, delay, 2},
		{"slow punch, fallback refused", dialOutcome{duration: 2 * delay}, dialOutcome{err: errFallback}, "punch", nil, 2 * delay, 2},
		{"slow punch, fallback dropped", dialOutcome{duration: 2 * delay}, dialOutcome{duration: time.Hour}, "punch", nil, 2 * delay, 2},
		{"both fail", dialOutcome{duration: 2 * delay, err: errPunch}, dialOutcome{err: errFallback}, "", errPunch, 2 * delay, 2},
		{"both succeed", dialOutcome{duration: 2 * delay}, dialOutcome{duration: 2 * delay, ignoresCancellation: true}, "punch", nil, 3 * delay, 2},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dials := make(chan *fakeConn, 2) // It receives nil for a failed dial.
				buildDial := func(name string, outcome dialOutcome) dialFunc {
					return func(ctx context.Context) (libp2ptransport.CapableConn, error) {
						if outcome.ignoresCancellation {
							ctx = context.WithoutCancel(ctx)
						}
						if !waitUnlessDone(ctx.Done(), outcome.duration) || outcome.err != nil {
							dials <- nil
							return nil, errors.Join(outcome.err, ctx.Err())
						}
						conn := &fakeConn{name: name}
						dials <- conn
						return conn, nil
					}
				}
				startTime := time.Now()
				actual, err := dialWithFallback(t.Context(), buildDial("punch", testCase.punch), buildDial("fallback", testCase.fallback))
				expectError(t, err, testCase.expectedError)
				if err == nil && actual.(*fakeConn).name != testCase.expectedName {
					t.Errorf("the connection is from the %s, expected the %s", actual.(*fakeConn).name, testCase.expectedName)
				}
				if elapsed := time.Since(startTime); elapsed != testCase.expectedDuration || len(dials) != testCase.expectedDialCount {
					t.Errorf("%d dials in %v, expected %d in %v", len(dials), elapsed, testCase.expectedDialCount, testCase.expectedDuration)
				}
				for len(dials) > 0 {
					if conn := <-dials; conn != nil && conn.isClosed == (conn == actual) {
						t.Errorf("isClosed is %t for the %s, expected only the returned connection to be open", conn.isClosed, conn.name)
					}
				}
			})
		})
	}
}
