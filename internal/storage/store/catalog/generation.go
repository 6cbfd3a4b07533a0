package catalog

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
)

// The high half of a generation counts the durable changes of the catalog, and the low half is the random ID of the Open that made the last one.
// The log has the last generation of each ID. A caller that saves a generation elsewhere can thus tell the current store from
// any copy that does not descend from it, although the catalog of that copy is consistent.
//
// Invariant: only the Open that drew an ID writes generations with it. So no rollback, detected or not, lets a generation be reached twice.

// maxAncestorCount bounds the generations of earlier Opens in a rewritten log, apart from that of Options.MinGeneration.
const maxAncestorCount = 16

// generationsByID maps the ID of an Open to its greatest generation.
type generationsByID map[uint32]uint64

// includes reports whether a store with g has continued from one with earlier, which is zero if nothing is known.
func (g generationsByID) includes(earlier uint64) bool { return g[uint32(earlier)] >= earlier }

// selectAncestors returns the generations that a rewritten log keeps, in ascending order: the latest ones, and that with the ID of minGeneration.
func (g generationsByID) selectAncestors(minGeneration uint64) (ancestors []uint64) {
	for index, generation := range slices.Sorted(maps.Values(g)) {
		if index >= len(g)-maxAncestorCount || uint32(generation) == uint32(minGeneration) {
			ancestors = append(ancestors, generation)
		}
	}
	return ancestors
}

// GetGeneration returns the durable generation, which only increases. After FlushCatalog, a store that Open accepts with that Options.MinGeneration
// has every record that was indexed before the call and not removed since, or reports a loss. It never blocks.
func (c *Catalog) GetGeneration() uint64 { return c.generation.Load() }

// getNextGeneration returns the generation for a write of the catalog. The caller holds the mutex of the log.
func (c *Catalog) getNextGeneration() uint64 {
	return (c.GetGeneration()>>32+1)<<32 | uint64(c.openID)
}

// checkGeneration adopts the latest generation of log, and records a loss unless log includes Options.MinGeneration.
func (c *Catalog) checkGeneration(log LogContent) {
	// The ID must differ even if the disk and the clock are rolled back.
	var id [4]byte
	c.runtime.FillRandom(id[:])
	c.openID, c.ancestors = binary.BigEndian.Uint32(id[:]), log.generations.selectAncestors(c.options.MinGeneration)
	if len(c.ancestors) > 0 {
		c.generation.Store(slices.Max(c.ancestors))
	}
	if !log.generations.includes(c.options.MinGeneration) {
		c.AddLoss(fmt.Sprintf("%s is older than the rest of the data directory, or from another store: it has %d changes, and does not include change %d of the expected store",
			TombstoneLogName, c.GetGeneration()>>32, c.options.MinGeneration>>32))
	}
}

func appendGeneration(buffer []byte, generation uint64) []byte {
	return appendLogRecord(buffer, logGeneration, 0, uint32(generation>>32), uint32(generation))
}
