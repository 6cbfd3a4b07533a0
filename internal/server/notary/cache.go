package notary

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
)

// Cache has the latest checkpoint of each present notary. Heartbeats spread them. It is safe for concurrent use.
type Cache struct {
	config            *Config
	observeCheckpoint func(proof.NotaryCheckpoint)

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

// MergeCheckpoints adopts those of received that a present notary has signed after the one in the cache.
func (c *Cache) MergeCheckpoints(received []proof.NotaryCheckpoint) {
	if len(received) == 0 || len(received) > proof.MaxCheckpointCount {
		return
	}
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
