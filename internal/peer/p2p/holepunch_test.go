package p2p

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/p2p/protocol/holepunch"
	"github.com/multiformats/go-multiaddr"
)

func TestFailedHolePunchIsRepeated(t *testing.T) {
	errFailed := errors.New("no good addresses")
	for _, testCase := range []struct {
		name        string
		result      error
		delays      []time.Duration
		closedAfter int
	}{
		{"beyond the last delay", errFailed, []time.Duration{0, 0}, 10},
		{"after a success that leaves the circuit open", nil, []time.Duration{0}, 2},
		{"without a backoff for a punch in progress", holepunch.ErrHolePunchActive, []time.Duration{0, time.Hour}, 3},
	} {
		count := 0
		repeatHolePunch(nil, testCase.delays, func() bool { return count >= testCase.closedAfter }, func() error { count++; return testCase.result })
		if count != testCase.closedAfter {
			t.Errorf("%s: %d punches, expected %d", testCase.name, count, testCase.closedAfter)
		}
	}
}

func TestHolePunchIsRefusedUnlessThisEndCanDial(t *testing.T) {
	node, key := startNode(t, 1, Config{}), deriveTestKey(2).Public()
	unspecified := multiaddr.StringCast("/ip4/0.0.0.0/tcp/7420")
	for _, testCase := range []struct {
		name                     string
		addresses                []multiaddr.Multiaddr
		dialCount, expectedCount int
	}{
		{"public address", []multiaddr.Multiaddr{newAddress, unspecified}, 0, 2},
		{"no public address yet", []multiaddr.Multiaddr{unspecified}, 0, 0},
		{"pending dial", []multiaddr.Multiaddr{newAddress}, 1, 0},
	} {
		r := node.lockRemote(key)
		r.dialCount = testCase.dialCount
		r.mutex.Unlock()
		if offered := (holePunchFilter{node}).FilterLocal(derivePeerID(key), testCase.addresses); len(offered) != testCase.expectedCount {
			t.Errorf("%s: offered %v, expected %d addresses", testCase.name, offered, testCase.expectedCount)
		}
	}
}

func TestFailedHolePunchBacksOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var actual []time.Duration
		expected, previous := []time.Duration{time.Second, time.Minute, time.Hour, time.Hour}, time.Now()
		repeatHolePunch(nil, expected[:3], func() bool { return len(actual) == len(expected) }, func() error {
			actual, previous = append(actual, time.Since(previous)), time.Now()
			return errors.New("no good addresses")
		})
		if !slices.Equal(actual, expected) {
			t.Errorf("the delays are %v, expected %v", actual, expected)
		}
	})
}
