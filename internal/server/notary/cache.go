package notary

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// Cache has the latest checkpoint of each present notary. Heartbeats spread them. It is safe for concurrent use.
type Cache struct {
	config            *Config
	observeCheckpoint func(proof.NotaryCheckpoint)
	// isSyncing is set while checkpoints wait for an exchange of tables.
	isSyncing atomic.Bool

	mutex sync.Mutex // protects checkpoints, which is replaced and never modified
	// checkpoints is in ascending order of notary.
	checkpoints []proof.NotaryCheckpoint
}

// ListCheckpoints returns what a proof cites. The caller must not modify the result.
func (c *Cache) ListCheckpoints() []proof.NotaryCheckpoint {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.checkpoints
}

// ComputeDigest returns a value that differs between caches with different checkpoints. It is zero for an empty one.
func (c *Cache) ComputeDigest() (digest uint32) {
	for _, checkpoint := range c.ListCheckpoints() {
		digest ^= binary.BigEndian.Uint32(checkpoint.Root[:])
	}
	return digest
}

// HandleAnnouncement answers wire.MethodAnnounceCheckpoint. It takes only the first checkpoint of a log, which can
// contradict no group.
func (c *Cache) HandleAnnouncement(checkpoint *proof.NotaryCheckpoint) transport.Message {
	if checkpoint.Time != 0 {
		return wire.StatusMalformed.NewReply()
	}
	c.adoptCheckpoints([]proof.NotaryCheckpoint{*checkpoint})
	return wire.StatusOK.NewReply()
}

// MergeCheckpoints implements membership.NotaryRelay. After a gap, as at the end of a partition, it first waits for the
// peer's table: checkpoints spread faster than tables, and a proof that cites one with an older table accuses its pruner.
func (c *Cache) MergeCheckpoints(received []proof.NotaryCheckpoint, syncTable func() bool) {
	switch {
	case len(received) == 0 || len(received) > proof.MaxCheckpointCount:
	case syncTable == nil || !slices.ContainsFunc(received, c.followsGap):
		c.adoptCheckpoints(received)
	case c.isSyncing.CompareAndSwap(false, true):
		c.config.Runtime.Go(func() {
			if syncTable() { // Otherwise a later heartbeat brings them again.
				c.adoptCheckpoints(received)
			}
			c.isSyncing.Store(false)
		})
	}
}

// followsGap reports whether the log of next has run for over half a departure timeout since the cache last heard of it.
func (c *Cache) followsGap(next proof.NotaryCheckpoint) bool {
	latest, _ := findByNotary(c.ListCheckpoints(), next.Log.Notary)
	gap := next.Time
	if next.Log == latest.Log {
		gap -= latest.Time
	}
	return next.IsAfter(latest) && gap > c.config.Network.DepartureTimeout()/2
}

// adoptCheckpoints takes those of received that a present notary has signed after the one in the cache.
func (c *Cache) adoptCheckpoints(received []proof.NotaryCheckpoint) {
	notaries := c.config.listPresentNotaries()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var merged []proof.NotaryCheckpoint
	for _, notary := range notaries {
		latest, isKnown := findByNotary(c.checkpoints, notary.Certificate.PublicKey)
		next, isReceived := findByNotary(received, notary.Certificate.PublicKey)
		if isReceived && next.IsAfter(latest) && next.Verify(c.config.Network.Authority) {
			merged = append(merged, next)
			c.observeCheckpoint(next)
		} else if isKnown {
			merged = append(merged, latest)
		}
	}
	slices.SortFunc(merged, proof.CompareCheckpoints)
	c.checkpoints = merged
}

func findByNotary(checkpoints []proof.NotaryCheckpoint, notary identity.PublicKey) (proof.NotaryCheckpoint, bool) {
	for _, checkpoint := range checkpoints {
		if checkpoint.Log.Notary == notary {
			return checkpoint, true
		}
	}
	return proof.NotaryCheckpoint{}, false
}
