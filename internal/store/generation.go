package store

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
)

// The low half of the generation counts the durable changes of the catalog, and the high half is an ID that differs for each count from zero.
// A caller that saves it elsewhere can tell an older copy of the store or of a replaced one, whose catalog is consistent, from the current one.
//
// Invariant: the generation does not advance while a loss is pending, so every Open reports an older store until that is acknowledged.

// GetGeneration returns the durable generation. After FlushCatalog, a store that Open accepts with that Options.MinGeneration
// has every record that was indexed before the call and not removed since, or reports a loss. It never blocks.
func (s *Store) GetGeneration() uint64 { return s.generation.Load() }

// getNextGeneration returns the generation for a write of the catalog. The caller holds the mutex and that of the log.
func (s *Store) getNextGeneration() uint64 {
	if s.isLossPending {
		return s.GetGeneration()
	}
	return cmp.Or(s.GetGeneration(), s.initialGeneration) + 1
}

// isSuccessor reports whether a store with generation has continued from one with earlier, which is zero if nothing is known.
func isSuccessor(generation, earlier uint64) bool {
	return earlier == 0 || generation>>32 == earlier>>32 && generation >= earlier
}

// checkGeneration adopts the generation of log, and records a loss unless it follows Options.MinGeneration.
func (s *Store) checkGeneration(log logContent) {
	hash := sha256.Sum256(binary.BigEndian.AppendUint64(nil, uint64(s.runtime.WallTime().UnixNano())))
	s.initialGeneration = uint64(binary.BigEndian.Uint32(hash[:])) << 32
	if !log.hasReadError { // Otherwise the unread part may have a higher count, so the rewritten log gets a new ID.
		s.generation.Store(log.generation)
	}
	if !isSuccessor(log.generation, s.options.MinGeneration) {
		s.addLoss(fmt.Sprintf("%s is older than the rest of the data directory, or from another store: its generation is %#x, expected %#x or a later one with the same high 32 bits",
			tombstoneLogName, log.generation, s.options.MinGeneration))
	}
}

func appendGeneration(buffer []byte, generation uint64) []byte {
	return appendLogRecord(buffer, logGeneration, 0, uint32(generation), uint32(generation>>32))
}
