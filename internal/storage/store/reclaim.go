package store

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

const (
	// minUrgentHoleBytes is the smallest hole that is punched in a segment that is going to be compacted.
	minUrgentHoleBytes = 32 << 10
)

// runReclaimer returns dead space to the filesystem by unlinks and holes, which need no free space.
func (c *Compactor) runReclaimer() {
	c.disk.runTask(c.signals.Reclaim, func() (time.Duration, error) {
		err := errors.Join(c.dropFooters(), c.catalog.flushTombstones())
		c.sealSegments()
		holeDelay := c.takeHoleDelay()
		err = errors.Join(err, c.freeSegments(holeDelay == 0), c.disk.removeLeftovers(), c.syncFreedSpace(), c.catalog.checkpointLog())
		c.recordReclaimResult(stepHoles, err)
		return min(c.salvageSegments(), cmp.Or(holeDelay, sched.Forever)), err
	})
}

// sealSegments seals the open segments that end in dead blocks.
func (c *Compactor) sealSegments() {
	var seals []func()
	var deadTailed []*segment
	c.catalog.mutex.RLock()
	for _, current := range c.catalog.segments {
		if current.dead.isTailPending {
			deadTailed = append(deadTailed, current)
		}
		if current.state == stateAppending && (current.isDead() || current.dead.isTailPending) {
			seals = append(seals, current.seal)
		}
	}
	c.catalog.mutex.RUnlock()
	for _, seal := range seals {
		seal()
	}
	c.catalog.refreshDeadSpace(deadTailed)
}

func (c *Compactor) freeSegments(mayPunch bool) (err error) {
	var dead, sparse []*segment
	c.catalog.mutex.RLock()
	for _, current := range c.catalog.segments {
		if current.state == stateSealed && current.isDead() {
			dead = append(dead, current)
		} else if mayPunch && c.needsHoles(current) {
			sparse = append(sparse, current)
		}
	}
	c.catalog.mutex.RUnlock()
	for _, current := range dead {
		err = errors.Join(err, c.unlinkSegment(current))
	}
	if len(dead) > 0 && err == nil {
		c.signals.Rewrite.Notify()
	}
	for _, current := range sparse {
		err = errors.Join(err, c.punchHoles(current))
	}
	return err
}

func (c *Compactor) unlinkSegment(dead *segment) error {
	if err := c.catalog.catalogBeforeUnlink(dead); err != nil {
		return err
	}
	if err := c.recovery.checkLostData(dead); err != nil {
		return err
	}
	if err := c.disk.remove(dead.name); err != nil {
		return err
	}
	c.files.evict(&dead.segmentFile)
	c.catalog.mutex.Lock()
	defer c.catalog.mutex.Unlock()
	if c.getState(dead).drain == nil {
		c.unlinkedBytes += dead.chargedBytes
	}
	c.catalog.removeSegment(dead)
	delete(c.states, dead.id)
	c.layoutVersion++
	return nil
}

func (c *Compactor) syncFreedSpace() error {
	if c.unlinkedBytes == 0 { // Only this task writes it.
		return nil
	}
	if err := c.disk.modify(c.disk.fs.SyncFreedSpace); err != nil {
		return err
	}
	c.catalog.mutex.Lock()
	defer c.catalog.mutex.Unlock()
	c.unlinkedBytes = 0
	return nil
}

// truncateDeadTail cuts a sealed segment after the block of its last live entry, if the filesystem has no holes.
// The footer goes too, so this is only a step of a compaction that ends by unlinking the segment.
func (c *Compactor) truncateDeadTail(target *segment) error {
	c.catalog.mutex.RLock()
	dead, dataEnd := target.dead.extents, target.dataEnd
	isEligible := c.isPunchUnsupported && target.state == stateSealed && !target.isDead()
	c.catalog.mutex.RUnlock()
	if !isEligible || len(dead) == 0 || dead[len(dead)-1].end != dataEnd {
		return nil
	}
	size := vfs.RoundUp(int64(dead[len(dead)-1].start)) // Btrfs needs free space to cut within a block.
	if size >= int64(dataEnd) || c.recovery.checkLostData(target) != nil {
		return nil
	}
	err := c.files.useFile(&target.segmentFile, func(file vfs.File) error {
		return c.account.RetryToReclaim(func() error { return c.disk.modify(func() error { return file.Truncate(size) }) })
	})
	if err != nil {
		return err
	}
	c.catalog.recordTruncation(target, size)
	return c.disk.modify(c.disk.fs.SyncFreedSpace)
}

func (c *Compactor) punchHoles(target *segment) error {
	c.catalog.mutex.RLock()
	holes, isSealed := target.dead.holes, target.state == stateSealed
	awaitsCompaction, draining := c.needsCompaction(target) && !c.isCompactionBlocked, c.getState(target).drain
	var removed extentSet
	if draining != nil {
		removed = removed.add(draining.holes...)
	}
	c.catalog.mutex.RUnlock()
	if draining == nil {
		return c.punchExtents(target, isSealed, slices.DeleteFunc(holes.subtract(target.punched), func(hole extent) bool {
			return awaitsCompaction && hole.getLength() < minUrgentHoleBytes
		}))
	}
	removed = removed.subtract(removed.subtract(holes)) // The others have no durable tombstone yet.
	if err := c.punchExtents(target, isSealed, removed.subtract(target.punched)); err != nil {
		return err
	}
	c.catalog.mutex.Lock()
	defer c.catalog.mutex.Unlock()
	if draining.holes = slices.DeleteFunc(draining.holes, removed.covers); c.isPunchUnsupported {
		c.editState(target).drain = nil
		c.signals.Rewrite.Notify()
	}
	return nil
}

// findLostTail returns the blocks of target from that of its dataEnd on, if a resumed copy may have entries there that holes would erase.
// With an error it returns those blocks too, and the caller must ask again.
func (c *Compactor) findLostTail(target *segment, holes extentSet) (_ extentSet, err error) {
	c.catalog.mutex.RLock()
	tail, isLost := extent{uint32(vfs.RoundDown(int64(target.dataEnd))), maxFileSize}, len(target.truncated.gaps.lost) > 0
	c.catalog.mutex.RUnlock()
	if !isLost && target.mayBeTruncated && holes.overlaps(tail) {
		err = c.recovery.checkLostData(target)
	}
	switch {
	case isLost || errors.Is(err, errRestored) || errors.Is(err, errUnreadableGap):
		return extentSet{tail}, nil
	case err != nil:
		return extentSet{tail}, err
	}
	return nil, nil
}

func (c *Compactor) punchExtents(target *segment, isSealed bool, holes extentSet) error {
	c.holeMutex.Lock()
	defer c.holeMutex.Unlock()
	if len(holes) == 0 || c.disk.isStopping() {
		return nil
	}
	lostTail, tailErr := c.findLostTail(target, holes)
	if tailErr != nil {
		if holes = holes.subtract(lostTail); len(holes) == 0 {
			return tailErr
		}
	}
	var info vfs.FileInfo
	err := c.files.useFile(&target.segmentFile, func(file vfs.File) (err error) {
		for _, hole := range holes.subtract(lostTail) {
			punch := func() error { return file.PunchHole(int64(hole.start), hole.getLength()) }
			startedAt := c.runtime.Now()
			if err := c.account.RetryToReclaim(func() error { return c.disk.modify(punch) }); err != nil {
				return err
			}
			c.scheduling.YieldToUploads(startedAt)
		}
		info, err = file.Stat()
		return err
	})
	punched := target.punched.add(holes...)
	c.catalog.mutex.Lock()
	defer c.catalog.mutex.Unlock()
	switch {
	case errors.Is(err, errors.ErrUnsupported):
		c.isPunchUnsupported = true
		c.signals.Rewrite.Notify()
		return nil
	case err != nil && !errors.Is(err, fs.ErrNotExist): // A missing file takes no space.
		return err
	}
	c.catalog.recordHoles(target, punched, holes.getLength(), isSealed, info)
	c.layoutVersion++
	c.signals.Rewrite.Notify()
	c.signals.Catalog.Notify()
	return tailErr
}
