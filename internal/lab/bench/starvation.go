package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
)

// minFirstCellEnd skips the tiny cell that the rounding of ring prefixes can leave at key zero. No record could be generated for it.
var minFirstCellEnd = record.Key{2: 1}

// Starvation is Reclaim with additional records that are the oldest, come first in key order, and cannot be proved
// because two members of their group are paused.
type Starvation struct {
	WaveSizes
	UnprovableCount int
}

// Validate implements Benchmark.
func (b Starvation) Validate() error {
	return errors.Join(b.WaveSizes.Validate(), checkAtLeast("unprovable", b.UnprovableCount, 1))
}

func (b Starvation) run(ctx context.Context, s *session) error {
	var measured *localWave
	err := s.runOnCluster(ctx, b.getClusterOptions(), func(c *cluster) error {
		blocked, err := planBlockedRange(c.listRunning(), b.NewcomerCount)
		if err != nil {
			return err
		}
		if err := s.preload(ctx, b.UnprovableCount, load.MeanMixedSize, load.DrawMixedSize, record.RangeSet{blocked.firstRange}); err != nil {
			return err
		}
		if err := s.preloadMixed(ctx, b.RecordCount); err != nil {
			return err
		}
		if measured, err = c.measureWave(ctx, b.WaveSizes, blocked); err != nil {
			return err
		}
		s.report.AddViolation(blocked.checkRetained(ctx, measured.oldNodes, &s.workload.Ledger))
		_, err = c.measureUnblocking(ctx, measured, blocked, b.Hour)
		return err
	})
	return errors.Join(err, s.reportRoofline(ctx, measured))
}

// measureUnblocking resumes the paused nodes of blocked, and returns the time until the other nodes have reclaimed its surplus.
func (c *cluster) measureUnblocking(ctx context.Context, measured *localWave, blocked *blockedRange, hour time.Duration) (time.Duration, error) {
	s, resumedAt := c.session, time.Now()
	s.report.Add("unprovable_copy_count", sumActivity(nil, measured.finalStatuses).surplusCount)
	if err := c.resumeNodes(blocked.paused...); err != nil {
		return 0, err
	}
	if _, err := s.waitUntil(ctx, "the unprovable surplus is reclaimed", measured.nodes, checkReclaimed); err != nil {
		return 0, err
	}
	elapsed := time.Since(resumedAt)
	s.report.AddHeadline("unblocked_reclaim_seconds", elapsed.Seconds())
	s.report.Add("scaled_minute_seconds", hour.Seconds()/60)
	return elapsed, nil
}

// blockedRange is the keys whose group contains two paused nodes before, during and after the wave.
// Only 5 members can give a proof for them.
type blockedRange struct {
	paused []*node
	keys   record.RangeSet
	// firstRange, for Starvation, is the first cell. The wave displaces at least one of its holders.
	firstRange record.Range
	finalRing  *placement.Ring
}

// setFinalRing sets the placement after the wave, and the keys that the paused nodes block in it.
func (b *blockedRange) setFinalRing(finalRing *placement.Ring) {
	b.finalRing = finalRing
	for index, first := range b.paused {
		for _, second := range b.paused[:index] {
			b.keys = b.keys.Add(finalRing.FindResponsibility(first.position).Intersect(finalRing.FindResponsibility(second.position))...)
		}
	}
}

// planBlockedRange chooses the two old members of the first cell's final group that share the fewest cells.
func planBlockedRange(oldNodes []*node, newcomerCount int) (*blockedRange, error) {
	ring := buildRing(listHolders(oldNodes), planNewcomers(listHolders(oldNodes), newcomerCount))
	var cell placement.Cell
	for cell = range ring.SplitCells(record.RangeSet{record.FullRange}) {
		if cell.Range.Last.Compare(minFirstCellEnd) >= 0 {
			break
		}
	}
	members := slices.DeleteFunc(slices.Clone(oldNodes), func(old *node) bool { return !cell.Group.Contains(old.position) })
	if len(members) < 2 || len(members) == quorum.GroupSize {
		return nil, fmt.Errorf("with --nodes %d and --newcomers %d the first cell has %d old members, expected 2 to %d",
			len(oldNodes), newcomerCount, len(members), quorum.GroupSize-1)
	}
	// The group is an arc around zero, so the signed value of the first byte onwards orders it from one end to the other.
	slices.SortFunc(members, func(a, b *node) int {
		first, _ := placement.NewRingPositions(a.position, a.prefixes).GetPosition(0)
		second, _ := placement.NewRingPositions(b.position, b.prefixes).GetPosition(0)
		first[0], second[0] = first[0]^0x80, second[0]^0x80
		return first.Compare(second)
	})
	return &blockedRange{paused: []*node{members[0], members[len(members)-1]}, firstRange: cell.Range}, nil
}

// findBlockedSurplus returns the blocked keys that are outside the final responsibility of current.
func (b *blockedRange) findBlockedSurplus(current *node) record.RangeSet {
	return b.keys.Subtract(b.finalRing.FindResponsibility(current.position))
}

// countReported returns the records of those blocked cells of status that lie in the blocked range.
func (b *blockedRange) countReported(status api.Status) (count int64) {
	for _, cell := range status.BlockedCells {
		if b.keys.Covers(cell.Range) {
			count += cell.RecordCount
		}
	}
	return count
}

// requireProvableReclaimed returns the condition that a node's only surplus is in the blocked range.
func (b *blockedRange) requireProvableReclaimed(ctx context.Context) condition {
	const listingDelay = time.Second
	type listing struct {
		surplusCount, blockedCount int64
		dueAt                      time.Time
	}
	var listings sync.Map // by *node
	return func(current *node, status api.Status) error {
		if status.SurplusCount == 0 || len(b.keys) == 0 {
			return checkSurplus(status, 0)
		}
		if reportedCount := b.countReported(status); status.SurplusCount <= reportedCount {
			return checkSurplus(status, reportedCount)
		}
		// A status may not name every blocked cell. Listing the keys delays reads, so it waits until the node has stopped pruning.
		cached, _ := listings.LoadOrStore(current, &listing{})
		latest := cached.(*listing)
		if status.SurplusCount != latest.surplusCount {
			latest.surplusCount, latest.dueAt = status.SurplusCount, time.Now().Add(listingDelay)
		} else if time.Now().After(latest.dueAt) {
			latest.blockedCount, latest.dueAt = 0, time.Now().Add(2*listingDelay)
			surplus := b.findBlockedSurplus(current)
			if err := current.client.VisitLocalKeys(ctx, func(key record.Key) error {
				if surplus.Contains(key) {
					latest.blockedCount++
				}
				return nil
			}); err != nil {
				return err
			}
		}
		return checkSurplus(status, latest.blockedCount)
	}
}

// checkRetained requires that the blocked range has surplus, and that none of it was deleted.
func (b *blockedRange) checkRetained(ctx context.Context, oldNodes []*node, ledger *load.Ledger) error {
	retainedCount := 0
	err := visitNodes(oldNodes, 1, func(_ int, current *node) error {
		surplus := b.findBlockedSurplus(current)
		storedKeys := slices.DeleteFunc(ledger.ListCopies(current.position, 0), func(key record.Key) bool { return !surplus.Contains(key) })
		heldKeys, err := current.client.ListLocalKeys(ctx)
		if err != nil {
			return err
		}
		retainedCount += len(storedKeys)
		return describeKeys("copies deleted with only 5 provers", slices.DeleteFunc(storedKeys, func(key record.Key) bool { return containsKey(heldKeys, key) }))
	})
	if retainedCount == 0 {
		return errors.Join(err, errors.New("the blocked range has no surplus"))
	}
	return err
}
