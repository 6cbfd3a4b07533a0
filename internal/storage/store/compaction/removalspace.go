package compaction

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/quota"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/store/catalog"
	"github.com/fenwick-commons/fenwick/internal/storage/store/segment"
)

// A removal costs log entries and tombstones at once. If its records are small and scattered, only a compaction returns their space.

const (
	// A removal waits up to removalSpaceTimeout for the space that earlier ones free.
	removalSpaceTimeout      = 5 * time.Second
	removalSpacePollInterval = 50 * time.Millisecond
	// MinCompactionBytes covers the output and the tombstones of a step of minOutputBytes.
	MinCompactionBytes = 2 * minOutputBytes
	// Below minNarrowedCount records, the fixed part of their log entries is most of the cost.
	minNarrowedCount = 256
	// minStepGainBytes is the least that each step of an early compaction frees. It covers the padding and log records of its output.
	minStepGainBytes = 512
)

// removalBudget is the space that is available to one more removal.
type removalBudget struct {
	quota.Spare
	// isReclaiming reports that earlier removals are yet to return their space.
	isReclaiming bool
}

// allowsRemoval is the admission rule for a removal that writes costBytes, and whose holes free holeBytes.
func (b removalBudget) allowsRemoval(costBytes, holeBytes int64) bool {
	switch {
	case holeBytes >= costBytes:
		return costBytes <= b.TotalBytes
	case b.isReclaiming:
		return costBytes <= b.UnreservedBytes
	default: // No compaction is due before further records are removed.
		return costBytes <= max(b.UnreservedBytes, b.TotalBytes-MinCompactionBytes)
	}
}

// RemovalSpace is the space of the log entries and tombstones of one removal. One task at a time calls its methods.
type RemovalSpace struct {
	// IsSelected is parallel to the keys of ReserveRemoval. At least one is selected.
	IsSelected []bool

	compactor            *Compactor
	costBytes, holeBytes int64
	isConfirmed          bool
	// isLogFull is set while the last result of RecordLogResult wraps quota.ErrFull.
	isLogFull bool
}

// ReserveRemoval reserves space for the removal of keys, or of some if space is short. computeLogBytes returns what the caller
// writes for a number of them. The error wraps quota.ErrFull.
func (c *Compactor) ReserveRemoval(keys []record.Key, computeLogBytes func(keyCount int) int64) (*RemovalSpace, error) {
	computeCost := func(keyCount int) int64 {
		return computeLogBytes(keyCount) + catalog.ComputeTombstoneBytes(keyCount) + segment.EdgeBytes
	}
	space := &RemovalSpace{IsSelected: slices.Repeat([]bool{true}, len(keys)), compactor: c, costBytes: computeCost(len(keys))}
	deadline := c.runtime.Now().Add(removalSpaceTimeout)
	c.admissionMutex.Lock()
	defer c.admissionMutex.Unlock()
	budget := c.awaitRemovalBudget(space.costBytes, deadline)
	var err error
	if space.costBytes > budget.UnreservedBytes {
		err = space.narrowToBudget(keys, budget, computeCost)
	}
	if err != nil {
		c.recordReclaimResult(stepRemoval, err)
		return nil, err
	}
	c.reservedRemovalBytes.Add(space.costBytes)
	return space, nil
}

// awaitRemovalBudget returns once costBytes fit outside the reserve, once no more space is about to be freed, or at deadline.
func (c *Compactor) awaitRemovalBudget(costBytes int64, deadline sched.Instant) (budget removalBudget) {
	for {
		c.account.RestoreBallast()
		reservedBytes := c.reservedRemovalBytes.Load()
		budget.Spare = c.subtractPromises(c.account.MeasureSpare(), reservedBytes)
		if c.catalog.SetSpaceShort(costBytes > budget.UnreservedBytes); costBytes <= budget.UnreservedBytes {
			return budget
		}
		c.signals.Reclaim.Notify()
		c.isSpaceRequested.Store(true)
		c.ResumeHoles()
		if budget.TotalBytes < max(c.account.GetReclaimStepBytes(), 2*MinCompactionBytes) && c.measureUnreclaimedBytes() == 0 {
			c.RequestEarlyCompaction(budget.Spare)
		}
		c.EndRemovals()
		budget.isReclaiming = reservedBytes > 0 || c.measureUnreclaimedBytes() > 0
		if !budget.isReclaiming || c.runtime.Now() >= deadline {
			budget.Spare = c.subtractPromises(c.account.MeasureSpare(), reservedBytes) // The reclaimer may just have finished.
			return budget
		}
		sched.Sleep(c.runtime, removalSpacePollInterval)
	}
}

// RequestEarlyCompaction lowers the threshold of the segment with the greatest dead share, if the steps that fit spare gain space from it.
// A surplus below the usual threshold of every segment would otherwise use up the reserve and free nothing. It returns that segment, or nil.
func (c *Compactor) RequestEarlyCompaction(spare quota.Spare) (best *catalog.Segment) {
	divisor := c.computeStepBytes(spare) / minStepGainBytes
	c.catalog.Mutex.Lock()
	defer c.catalog.Mutex.Unlock()
	for _, current := range c.catalog.GetSegments() {
		// The footer that seals an open segment can exceed the spare space.
		isEligible := current.GetState() == catalog.StateSealed && getState(current).drain == nil && c.canRewrite(current) && c.getMovableBytes(current) > 0 && current.HasUrgentWaste(divisor)
		if isEligible && (best == nil || current.GetDeadShare() > best.GetDeadShare()) {
			best = current
		}
	}
	if best != nil {
		editState(best).urgentWasteDivisor = divisor
		c.signals.Rewrite.Notify()
	}
	return best
}

// subtractPromises returns what promisedBytes and the queued tombstones leave of spare.
func (c *Compactor) subtractPromises(spare quota.Spare, promisedBytes int64) quota.Spare {
	c.catalog.Mutex.RLock()
	promisedBytes += catalog.ComputeTombstoneBytes(c.catalog.CountQueuedTombstones())
	c.catalog.Mutex.RUnlock()
	return quota.Spare{UnreservedBytes: spare.UnreservedBytes - promisedBytes, TotalBytes: spare.TotalBytes - promisedBytes}
}

// narrowToBudget selects the keys of the segment that is closest to its compaction, as far as budget allows.
// Removals from all segments alike could use up the space before any of them is worth compacting.
func (r *RemovalSpace) narrowToBudget(keys []record.Key, budget removalBudget, computeCost func(keyCount int) int64) error {
	c := r.compactor
	items := c.catalog.ListCopies(keys)
	deadShares := map[*catalog.Segment]float64{}
	catalog.RunInBatches(c.catalog.Mutex.RLocker(), len(items), func(index int) {
		owner := items[index].Owner
		deadShares[owner] = owner.GetDeadShare()
	})
	slices.SortStableFunc(items, func(a, b catalog.Copy) int { return cmp.Compare(deadShares[b.Owner], deadShares[a.Owner]) })
	count := min(len(items), minNarrowedCount)
	for count < len(items) && items[count].Owner == items[0].Owner {
		count++
	}
	for ; count > 0; count /= 2 {
		if r.costBytes, r.holeBytes = computeCost(count), c.measureHoles(items[:count]); budget.allowsRemoval(r.costBytes, r.holeBytes) {
			clear(r.IsSelected)
			for _, item := range items[:count] {
				r.IsSelected[item.KeyIndex] = true
			}
			return nil
		}
	}
	return fmt.Errorf("%w: a removal needs %d bytes, and %d are spare beside the reserve for compactions", quota.ErrFull, r.costBytes, max(budget.UnreservedBytes, 0))
}

// measureHoles returns the space that the removal of items frees without a compaction.
func (c *Compactor) measureHoles(items []catalog.Copy) (holeBytes int64) {
	c.catalog.Mutex.RLock()
	isPunchUnsupported := c.isPunchUnsupported
	c.catalog.Mutex.RUnlock()
	if isPunchUnsupported {
		return 0
	}
	copies := make([]segment.Location, len(items))
	for index, item := range items {
		copies[index] = item.Location
	}
	for _, group := range c.catalog.GroupBySegment(copies) {
		for _, removed := range group.Extents {
			holeBytes += removed.GetWholeBlocks().GetLength()
		}
	}
	return holeBytes
}

// GetCostBytes returns the size of the reservation.
func (r *RemovalSpace) GetCostBytes() int64 { return r.costBytes }

// Confirm must precede the first write. It returns an error that wraps quota.ErrFull if another program has taken the space meanwhile.
func (r *RemovalSpace) Confirm() error {
	c := r.compactor
	r.isConfirmed = true
	earlierBytes := c.confirmedRemovalBytes.Add(r.costBytes) - r.costBytes
	budget := removalBudget{Spare: c.subtractPromises(c.account.MeasureFilesystemSpare(), earlierBytes)}
	if !budget.allowsRemoval(r.costBytes, r.holeBytes) {
		return fmt.Errorf("%w: the %d bytes that were reserved for a removal are no longer free", quota.ErrFull, r.costBytes)
	}
	return nil
}

// RecordLogResult takes the result of the caller's writes for the removal, which can lack space despite the reservation:
// XFS needs hundreds of KiB to create a file. An error that wraps quota.ErrFull counts like a refusal by ReserveRemoval.
func (r *RemovalSpace) RecordLogResult(err error) {
	if r.isLogFull = errors.Is(err, quota.ErrFull); r.isLogFull {
		r.compactor.recordReclaimResult(stepRemoval, err)
	}
}

// Release must be called once, after the removal is committed or given up.
func (r *RemovalSpace) Release() {
	if !r.isLogFull {
		r.compactor.recordReclaimResult(stepRemoval, nil)
	}
	if r.compactor.reservedRemovalBytes.Add(-r.costBytes); r.isConfirmed {
		r.compactor.confirmedRemovalBytes.Add(-r.costBytes)
	}
}
