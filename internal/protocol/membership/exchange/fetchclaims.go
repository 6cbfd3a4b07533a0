package exchange

import (
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// fetchClaims keeps concurrent exchanges from requesting the same records.
type fetchClaims struct {
	runtime   sched.Runtime
	mutex     sync.Mutex // protects byVersion
	byVersion map[wire.Version]*fetchClaim
}

// fetchClaim lasts from the request for versions until the reply has been merged.
type fetchClaim struct {
	versions  []wire.Version
	expiresAt sched.Instant
	// released gets its only permit at the end of the claim.
	released *sched.Semaphore
}

// claimVersions claims those of versions that have no unexpired claim, for timeout. others has the claims of the remaining ones.
func (c *fetchClaims) claimVersions(versions []wire.Version, timeout time.Duration) (own *fetchClaim, others []*fetchClaim) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := c.runtime.Now()
	own = &fetchClaim{expiresAt: now.Add(timeout), released: sched.NewSemaphore(c.runtime, 0)}
	for _, version := range versions {
		if other := c.byVersion[version]; other == nil || now >= other.expiresAt {
			c.byVersion[version], own.versions = own, append(own.versions, version)
		} else if !slices.Contains(others, other) {
			others = append(others, other)
		}
	}
	return own, others
}

func (c *fetchClaims) releaseClaim(claim *fetchClaim) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, version := range claim.versions {
		if c.byVersion[version] == claim {
			delete(c.byVersion, version)
		}
	}
	claim.released.Release()
}

func (c *fetchClaims) isClaimed(version wire.Version) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	claim := c.byVersion[version]
	return claim != nil && c.runtime.Now() < claim.expiresAt
}

// awaitClaims returns once each of claims has been released or has expired.
func (c *fetchClaims) awaitClaims(claims []*fetchClaim) {
	for _, claim := range claims {
		if claim.released.TryAcquire(claim.expiresAt.Sub(c.runtime.Now())) {
			claim.released.Release()
		}
	}
}
