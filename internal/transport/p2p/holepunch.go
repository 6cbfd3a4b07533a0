package p2p

import (
	"errors"
	"time"

	"github.com/libp2p/go-libp2p/p2p/protocol/holepunch"
)

const (
	holePunchRetryDelay = 10 * time.Second
	// maxHolePunchRetryCount bounds the dials between routers that allow no punch.
	maxHolePunchRetryCount = 3
)

// repeatHolePunch calls punch after each delay until it succeeds, the circuit is closed or done is. libp2p punches only when a circuit opens.
// That fails while either end does not know its public address yet, is still dialing the other, or has a retired socket with the same ports.
func repeatHolePunch(done <-chan struct{}, delay time.Duration, isCircuitClosed func() bool, punch func() error) {
	for retryCount := 0; retryCount < maxHolePunchRetryCount && waitUnlessDone(done, delay) && !isCircuitClosed(); {
		if err := punch(); err == nil {
			return
		} else if !errors.Is(err, holepunch.ErrHolePunchActive) {
			retryCount++
		}
	}
}
