package p2p

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/multiformats/go-multiaddr"
)

// The test dials nothing.
func TestRequestedDialReachesAnAddressAfterFilteredOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		filtered, successCount := multiaddr.StringCast("/ip6/2001:db8::1/tcp/7420"), 0
		probeUntilSuccess([]multiaddr.Multiaddr{filtered, filtered, newAddress, newAddress}, func(ctx context.Context, address multiaddr.Multiaddr) error {
			if address.Equal(filtered) {
				<-ctx.Done()
			} else if ctx.Err() == nil {
				successCount++
			}
			return ctx.Err()
		})
		if successCount != 1 {
			t.Errorf("%d probes succeeded, expected 1", successCount)
		}
	})
}
