package store

import "fmt"

// The generation counts the durable changes of the catalog. A caller that saves it elsewhere can tell an older copy of the store,
// whose catalog is consistent, from the current one.
//
// Invariant: the generation does not advance while a loss is pending, so every Open reports an older store until that is acknowledged.

// GetGeneration returns the durable generation. After FlushCatalog, a store with at least that generation
// has every record that was indexed before the call and not removed since, or reports a loss. It never blocks.
func (s *Store) GetGeneration() uint64 { return s.generation.Load() }

// getNextGeneration returns the generation for a write of the catalog. The caller holds the mutex and that of the log.
func (s *Store) getNextGeneration() uint64 {
	if s.isLossPending {
		return s.GetGeneration()
	}
	return s.GetGeneration() + 1
}

// checkGeneration adopts the generation of log, and records a loss if it is below Options.MinGeneration.
func (s *Store) checkGeneration(log logContent) {
	if s.generation.Store(log.generation); log.generation < s.options.MinGeneration {
		s.addLoss(fmt.Sprintf("%s is older than the rest of the data directory: its generation is %d, expected at least %d", tombstoneLogName, log.generation, s.options.MinGeneration))
	}
}

func appendGeneration(buffer []byte, generation uint64) []byte {
	return appendLogRecord(buffer, logGeneration, 0, uint32(generation), uint32(generation>>32))
}
