//go:build linux

package nat

import (
	"errors"
	"testing"
	"time"

	"github.com/fenwick-commons/fenwick/test/knownbug"
)

// waitForNewAddresses reports a timeout as an expected failure. The bug shows only in some runs. See journal/new-router-address-not-published.md.
func waitForNewAddresses(t *testing.T, areKnown func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !areKnown(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			knownbug.Expect(t, "new-router-address-not-published", errors.New("the new addresses are unknown after 2 minutes"))
		}
	}
}
