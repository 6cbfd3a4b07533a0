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

	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 30 * time.Second
)

// runReclaimer returns dead space to the filesystem by unlinks and holes, which need no free space.
func (s *Store) runReclaimer() {
	s.runTask(s.reclaimSignal, func() (time.Duration, error) {
		err := errors.Join(s.dropFooters(), s.flushTombstones())
		s.sealSegments()
		holeDelay := s.takeHoleDelay()
		err = errors.Join(err, s.freeSegments(holeDelay == 0), s.removeLeftovers(), s.syncFreedSpace(), s.checkpointLog())
		s.recordReclaimResult(stepHoles, err)
		return min(s.salvageSegments(), cmp.Or(holeDelay, sched.Forever)), err
	})
}

// sealSegments seals the open segments that end in dead blocks.
func (s *Store) sealSegments() {
	var due []*lane
	var deadTailed []*segment
	s.mutex.RLock()
	for _, current := range s.segments {
		if current.dead.isTailPending {
			deadTailed = append(deadTailed, current)
		}
		if current.state == stateAppending && (current.isDead() || current.dead.isTailPending) {
			due = append(due, current.lane)
		}
	}
	s.mutex.RUnlock()
	for _, current := range due {
		current.seal()
	}
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	for _, current := range deadTailed {
		s.addDeadExtents(current, nil)
	}
}

func (s *Store) freeSegments(mayPunch bool) (err error) {
	var dead, sparse []*segment
	s.mutex.RLock()
	for _, current := range s.segments {
		if current.state == stateSealed && current.isDead() {
			dead = append(dead, current)
		} else if mayPunch && s.needsHoles(current) {
			sparse = append(sparse, current)
		}
	}
	s.mutex.RUnlock()
	for _, current := range dead {
		err = errors.Join(err, s.unlinkSegment(current))
	}
	if len(dead) > 0 && err == nil {
		s.rewriteSignal.Notify()
	}
	for _, current := range sparse {
		err = errors.Join(err, s.punchHoles(current))
	}
	return err
}

func (s *Store) unlinkSegment(dead *segment) error {
	if err := s.catalogBeforeUnlink(dead); err != nil {
		return err
	}
	if err := s.checkLostData(dead); err != nil {
		return err
	}
	if err := s.disk.remove(dead.name); err != nil {
		return err
	}
	s.files.evict(dead)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segments = slices.DeleteFunc(s.segments, func(current *segment) bool { return current == dead })
	if dead.drain == nil {
		s.unlinkedBytes += dead.chargedBytes
	}
	s.setCharge(dead, 0)
	s.layoutVersion++
	return nil
}

func (s *Store) syncFreedSpace() error {
	if s.unlinkedBytes == 0 { // Only this task writes it.
		return nil
	}
	if err := s.disk.modify(s.disk.fs.SyncFreedSpace); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unlinkedBytes = 0
	return nil
}

// truncateDeadTail cuts a sealed segment after the block of its last live entry, if the filesystem has no holes.
// The footer goes too, so this is only a step of a compaction that ends by unlinking the segment.
func (s *Store) truncateDeadTail(target *segment) error {
	s.mutex.RLock()
	dead, dataEnd := target.dead.extents, target.dataEnd
	isEligible := s.isPunchUnsupported && target.state == stateSealed && !target.isDead()
	s.mutex.RUnlock()
	if !isEligible || len(dead) == 0 || dead[len(dead)-1].end != dataEnd {
		return nil
	}
	size := vfs.RoundUp(int64(dead[len(dead)-1].start)) // Btrfs needs free space to cut within a block.
	if size >= int64(dataEnd) || s.checkLostData(target) != nil {
		return nil
	}
	err := s.files.useFile(target, func(file vfs.File) error {
		return s.account.RetryToReclaim(func() error { return s.disk.modify(func() error { return file.Truncate(size) }) })
	})
	if err != nil {
		return err
	}
	s.mutex.Lock()
	s.setCharge(target, min(target.chargedBytes, size))
	s.mutex.Unlock()
	return s.disk.modify(s.disk.fs.SyncFreedSpace)
}

func (s *Store) punchHoles(target *segment) error {
	s.mutex.RLock()
	holes, isSealed := target.dead.holes, target.state == stateSealed
	awaitsCompaction, draining := s.needsCompaction(target) && !s.isCompactionBlocked, target.drain
	var removed extentSet
	if draining != nil {
		removed = removed.add(draining.holes...)
	}
	s.mutex.RUnlock()
	if draining == nil {
		return s.punchExtents(target, isSealed, slices.DeleteFunc(holes.subtract(target.punched), func(hole extent) bool {
			return awaitsCompaction && hole.getLength() < minUrgentHoleBytes
		}))
	}
	removed = removed.subtract(removed.subtract(holes)) // The others have no durable tombstone yet.
	if err := s.punchExtents(target, isSealed, removed.subtract(target.punched)); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if draining.holes = slices.DeleteFunc(draining.holes, removed.covers); s.isPunchUnsupported {
		target.drain = nil
		s.rewriteSignal.Notify()
	}
	return nil
}

// findLostTail returns the blocks of target from that of its dataEnd on, if a resumed copy may have entries there that holes would erase.
// With an error it returns those blocks too, and the caller must ask again.
func (s *Store) findLostTail(target *segment, holes extentSet) (_ extentSet, err error) {
	s.mutex.RLock()
	tail, isLost := extent{uint32(vfs.RoundDown(int64(target.dataEnd))), maxFileSize}, len(target.truncated.gaps.lost) > 0
	s.mutex.RUnlock()
	if !isLost && target.mayBeTruncated && holes.overlaps(tail) {
		err = s.checkLostData(target)
	}
	switch {
	case isLost || errors.Is(err, errRestored) || errors.Is(err, errUnreadableGap):
		return extentSet{tail}, nil
	case err != nil:
		return extentSet{tail}, err
	}
	return nil, nil
}

func (s *Store) punchExtents(target *segment, isSealed bool, holes extentSet) error {
	s.holeMutex.Lock()
	defer s.holeMutex.Unlock()
	if len(holes) == 0 || s.isStopping.Load() {
		return nil
	}
	lostTail, tailErr := s.findLostTail(target, holes)
	if tailErr != nil {
		if holes = holes.subtract(lostTail); len(holes) == 0 {
			return tailErr
		}
	}
	var info vfs.FileInfo
	err := s.files.useFile(target, func(file vfs.File) (err error) {
		for _, hole := range holes.subtract(lostTail) {
			punch := func() error { return file.PunchHole(int64(hole.start), hole.getLength()) }
			startedAt := s.runtime.Now()
			if err := s.account.RetryToReclaim(func() error { return s.disk.modify(punch) }); err != nil {
				return err
			}
			s.yieldToUploads(startedAt)
		}
		info, err = file.Stat()
		return err
	})
	punched := target.punched.add(holes...)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case errors.Is(err, errors.ErrUnsupported):
		s.isPunchUnsupported = true
		s.rewriteSignal.Notify()
		return nil
	case err != nil && !errors.Is(err, fs.ErrNotExist): // A missing file takes no space.
		return err
	case isSealed:
		s.setCharge(target, info.AllocatedBytes)
	default:
		s.setCharge(target, target.chargedBytes-holes.getLength())
	}
	target.stamp = info.ComputeStamp()
	target.punched, target.punchedBytes = punched, target.punchedBytes+holes.getLength()
	s.layoutVersion++
	s.rewriteSignal.Notify()
	s.catalogSignal.Notify()
	return tailErr
}
