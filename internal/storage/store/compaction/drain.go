package compaction

import (
	"cmp"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/index"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// drain is the state of a source of a sort or merge. Nothing waits for the space of the copies that the job has moved,
// so one unlink frees them when it ends, instead of a hole for each. Only removed records get holes meanwhile.
type drain struct {
	// holes has the whole blocks of removed records that are yet to be punched, in the order of their removal.
	holes []segment.Extent
	// remainderBytes is the data of removed records outside whole blocks.
	remainderBytes int64
}

// movedCopy is the old copy of a record that the running sort or merge has moved. Keys that share a prefix only cost an early hole.
type movedCopy struct {
	keyPrefix uint32
	segment.Location
}

func getShortPrefix(key *record.Key) uint32 { return uint32(index.GetPrefix(key) >> 32) }

// startDraining marks those of sources that have nothing to reclaim. The caller holds the mutex, as for every function below.
func (c *Compactor) startDraining(sources []*catalog.Segment) {
	for _, source := range sources {
		if getState(source).drain == nil && c.getUnreclaimedBytes(source) == 0 {
			editState(source).drain = &drain{}
		}
	}
}

// reclaimFromDrains has the space of removed, and of its old copy, freed without waiting for the end of the sort or merge.
func (c *Compactor) reclaimFromDrains(removed segment.Entry, owner *catalog.Segment) {
	c.reclaimFromDrain(owner, removed.GetExtent())
	prefix := getShortPrefix(&removed.Key)
	index, _ := slices.BinarySearchFunc(c.movedCopies, prefix, func(moved movedCopy, prefix uint32) int { return cmp.Compare(moved.keyPrefix, prefix) })
	for ; index < len(c.movedCopies) && c.movedCopies[index].keyPrefix == prefix; index++ {
		moved := &c.movedCopies[index]
		if source := c.catalog.GetSegment(moved.Segment); source != nil {
			c.reclaimFromDrain(source, moved.GetExtent())
			moved.Location = segment.Location{}
		}
	}
}

// reclaimFromDrain makes source an ordinary segment again if holes cannot free enough of its removed records.
func (c *Compactor) reclaimFromDrain(source *catalog.Segment, removed segment.Extent) {
	draining := getState(source).drain
	if draining == nil {
		return
	}
	draining.remainderBytes += removed.GetLength()
	if hole := removed.GetWholeBlocks(); hole.GetLength() > 0 {
		draining.holes, draining.remainderBytes = append(draining.holes, hole), draining.remainderBytes-hole.GetLength()
	}
	if c.isPunchUnsupported || draining.remainderBytes > int64(source.GetDataEnd())/WasteDivisor {
		editState(source).drain = nil
	}
}

// recordMove notes the old copy of a record that a rewrite has moved, if its segment is draining.
func (c *Compactor) recordMove(original segment.Entry) {
	if getState(c.catalog.GetSegment(original.Segment)).drain != nil {
		c.movedCopies = append(c.movedCopies, movedCopy{getShortPrefix(&original.Key), original.Location})
	}
}
