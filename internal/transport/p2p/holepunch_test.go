package p2p

import (
	"errors"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/p2p/protocol/holepunch"
)

func TestFailedHolePunchIsRepeated(t *testing.T) {
	errFailed := errors.New("no good addresses")
	for _, testCase := range []struct {
		name                       string
		results                    []error
		closedAfter, expectedCount int
	}{
		{"until it succeeds", []error{errFailed, nil}, 10, 2},
		{"up to the limit", nil, 10, maxHolePunchRetryCount},
		{"without counting a punch in progress", []error{holepunch.ErrHolePunchActive}, 10, maxHolePunchRetryCount + 1},
		{"while the circuit is open", nil, 1, 1},
	} {
		count := 0
		repeatHolePunch(nil, time.Microsecond, func() bool { return count >= testCase.closedAfter }, func() error {
			if count++; count <= len(testCase.results) {
				return testCase.results[count-1]
			}
			return errFailed
		})
		if count != testCase.expectedCount {
			t.Errorf("%s: %d punches, expected %d", testCase.name, count, testCase.expectedCount)
		}
	}
}
