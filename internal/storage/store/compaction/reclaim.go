package compaction

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/recovery"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

const (
	// minUrgentHoleBytes is the smallest hole that is punched in a segment that is going to be compacted.
	minUrgentHoleBytes = 32 << 10
)

// RunReclaimer returns dead space to the filesystem by unlinks and holes, which need no free space.
func (c *Compactor) RunReclaimer() {
	c.disk.RunTask(c.signals.Reclaim, func() (time.Duration, error) {
		err := errors.Join(c.dropFooters(), c.catalog.FlushTombstones())
		c.sealSegments()
		holeDelay := c.takeHoleDelay()
		err = errors.Join(err, c.freeSegments(holeDelay == 0), c.disk.RemoveLeftovers(), c.syncFreedSpace(), c.catalog.CheckpointLog())
		c.recordReclaimResult(stepHoles, err)
		return min(c.salvageSegments(), cmp.Or(holeDelay, sched.Forever)), err
	})
}

// sealSegments seals the open segments that end in dead blocks.
func (c *Compactor) sealSegments() {
	var seals []func()
	var deadTailed []*catalog.Segment
	c.catalog.Mutex.RLock()
	for _, current := range c.catalog.GetSegments() {
		if current.GetDead().IsTailPending {
			deadTailed = append(deadTailed, current)
		}
		if current.GetState() == catalog.StateAppending && (current.IsDead() || current.GetDead().IsTailPending) {
			seals = append(seals, current.GetSeal())
		}
	}
	c.catalog.Mutex.RUnlock()
	for _, seal := range seals {
		seal()
	}
	c.catalog.RefreshDeadSpace(deadTailed)
}

func (c *Compactor) freeSegments(mayPunch bool) (err error) {
	var dead, sparse []*catalog.Segment
	c.catalog.Mutex.RLock()
	for _, current := range c.catalog.GetSegments() {
		if current.GetState() == catalog.StateSealed && current.IsDead() {
			dead = append(dead, current)
		} else if mayPunch && c.needsHoles(current) {
			sparse = append(sparse, current)
		}
	}
	c.catalog.Mutex.RUnlock()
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

func (c *Compactor) unlinkSegment(dead *catalog.Segment) error {
	if err := c.catalog.CatalogBeforeUnlink(dead); err != nil {
		return err
	}
	if err := c.recovery.CheckLostData(dead); err != nil {
		return err
	}
	if err := c.disk.Remove(dead.Name); err != nil {
		return err
	}
	c.files.Evict(&dead.File)
	c.catalog.Mutex.Lock()
	defer c.catalog.Mutex.Unlock()
	if getState(dead).drain == nil {
		c.unlinkedBytes += dead.GetChargedBytes()
	}
	c.catalog.RemoveSegment(dead)
	c.layoutVersion++
	return nil
}

func (c *Compactor) syncFreedSpace() error {
	if c.unlinkedBytes == 0 { // Only this task writes it.
		return nil
	}
	if err := c.disk.Modify(c.disk.FS.SyncFreedSpace); err != nil {
		return err
	}
	c.catalog.Mutex.Lock()
	defer c.catalog.Mutex.Unlock()
	c.unlinkedBytes = 0
	return nil
}

// truncateDeadTail cuts a sealed segment after the block of its last live entry, if the filesystem has no holes.
// The footer goes too, so this is only a step of a compaction that ends by unlinking the segment.
func (c *Compactor) truncateDeadTail(target *catalog.Segment) error {
	c.catalog.Mutex.RLock()
	dead, dataEnd := target.GetDead().Extents, target.GetDataEnd()
	isEligible := c.isPunchUnsupported && target.GetState() == catalog.StateSealed && !target.IsDead()
	c.catalog.Mutex.RUnlock()
	if !isEligible || len(dead) == 0 || dead[len(dead)-1].End != dataEnd {
		return nil
	}
	size := vfs.RoundUp(int64(dead[len(dead)-1].Start)) // Btrfs needs free space to cut within a block.
	if size >= int64(dataEnd) || c.recovery.CheckLostData(target) != nil {
		return nil
	}
	err := c.files.UseFile(&target.File, func(file vfs.File) error {
		return c.account.RetryToReclaim(func() error { return c.disk.Modify(func() error { return file.Truncate(size) }) })
	})
	if err != nil {
		return err
	}
	c.catalog.RecordTruncation(target, size)
	return c.disk.Modify(c.disk.FS.SyncFreedSpace)
}

func (c *Compactor) punchHoles(target *catalog.Segment) error {
	c.catalog.Mutex.RLock()
	holes, isSealed := target.GetDead().Holes, target.GetState() == catalog.StateSealed
	awaitsCompaction, draining := c.needsCompaction(target) && !c.isCompactionBlocked, getState(target).drain
	var removed segment.ExtentSet
	if draining != nil {
		removed = removed.Add(draining.holes...)
	}
	c.catalog.Mutex.RUnlock()
	if draining == nil {
		return c.PunchExtents(target, isSealed, slices.DeleteFunc(holes.Subtract(target.GetPunched()), func(hole segment.Extent) bool {
			return awaitsCompaction && hole.GetLength() < minUrgentHoleBytes
		}))
	}
	removed = removed.Subtract(removed.Subtract(holes)) // The others have no durable tombstone yet.
	if err := c.PunchExtents(target, isSealed, removed.Subtract(target.GetPunched())); err != nil {
		return err
	}
	c.catalog.Mutex.Lock()
	defer c.catalog.Mutex.Unlock()
	if draining.holes = slices.DeleteFunc(draining.holes, removed.Covers); c.isPunchUnsupported {
		editState(target).drain = nil
		c.signals.Rewrite.Notify()
	}
	return nil
}

// findLostTail returns the blocks of target from that of its dataEnd on, if a resumed copy may have entries there that holes would erase.
// With an error it returns those blocks too, and the caller must ask again.
func (c *Compactor) findLostTail(target *catalog.Segment, holes segment.ExtentSet) (_ segment.ExtentSet, err error) {
	c.catalog.Mutex.RLock()
	tail, isLost := segment.Extent{Start: uint32(vfs.RoundDown(int64(target.GetDataEnd()))), End: segment.MaxFileSize}, len(target.GetTruncated().Gaps.Lost) > 0
	c.catalog.Mutex.RUnlock()
	if !isLost && target.MayBeTruncated() && holes.Overlaps(tail) {
		err = c.recovery.CheckLostData(target)
	}
	switch {
	case isLost || errors.Is(err, recovery.ErrRestored) || errors.Is(err, recovery.ErrUnreadableGap):
		return segment.ExtentSet{tail}, nil
	case err != nil:
		return segment.ExtentSet{tail}, err
	}
	return nil, nil
}

// PunchExtents deallocates holes, which must be dead, in target. isSealed is its state when they were selected.
func (c *Compactor) PunchExtents(target *catalog.Segment, isSealed bool, holes segment.ExtentSet) error {
	c.holeMutex.Lock()
	defer c.holeMutex.Unlock()
	if len(holes) == 0 || c.disk.IsStopping() {
		return nil
	}
	lostTail, tailErr := c.findLostTail(target, holes)
	if tailErr != nil {
		if holes = holes.Subtract(lostTail); len(holes) == 0 {
			return tailErr
		}
	}
	var info vfs.FileInfo
	err := c.files.UseFile(&target.File, func(file vfs.File) (err error) {
		for _, hole := range holes.Subtract(lostTail) {
			punch := func() error { return file.PunchHole(int64(hole.Start), hole.GetLength()) }
			startedAt := c.runtime.Now()
			if err := c.account.RetryToReclaim(func() error { return c.disk.Modify(punch) }); err != nil {
				return err
			}
			c.scheduling.YieldToUploads(startedAt)
		}
		info, err = file.Stat()
		return err
	})
	punched := target.GetPunched().Add(holes...)
	c.catalog.Mutex.Lock()
	defer c.catalog.Mutex.Unlock()
	switch {
	case errors.Is(err, errors.ErrUnsupported):
		c.isPunchUnsupported = true
		c.signals.Rewrite.Notify()
		return nil
	case err != nil && !errors.Is(err, fs.ErrNotExist): // A missing file takes no space.
		return err
	}
	c.catalog.RecordHoles(target, punched, holes.GetLength(), isSealed, info)
	c.layoutVersion++
	c.signals.Rewrite.Notify()
	c.signals.Catalog.Notify()
	return tailErr
}
