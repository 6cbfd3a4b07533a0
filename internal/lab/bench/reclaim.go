package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
)

// maxWaveReadMilliseconds bounds read p99 during a wave.
const maxWaveReadMilliseconds = 50

// WaveSizes are the sizes that Reclaim and Starvation share.
type WaveSizes struct {
	NodeCount, NewcomerCount, RecordCount int
	Rates                                 Rates
	Hour                                  time.Duration
	// BaselineDuration is how long the load runs by itself before the wave.
	BaselineDuration time.Duration
	// IsPruningHeld starts the audits only after the hand-off, so that all surplus competes at once.
	IsPruningHeld bool
	// TimelinePath, unless empty, is the CSV file for the samples of the wave.
	TimelinePath string
}

func (w WaveSizes) getClusterOptions() clusterOptions {
	options := clusterOptions{nodeCount: w.NodeCount, hour: w.Hour}
	if w.IsPruningHeld {
		options.holdFile = holdFileName
	}
	return options
}

// Validate implements Benchmark.
func (w WaveSizes) Validate() error {
	return errors.Join(checkAtLeast("nodes", w.NodeCount, quorum.GroupSize), checkAtLeast("newcomers", w.NewcomerCount, 1),
		checkAtLeast("records", w.RecordCount, 1), checkAtLeast("baseline", w.BaselineDuration, time.Millisecond))
}

// Reclaim measures the time from the start of a join wave until every running node has returned its last surplus byte.
type Reclaim struct {
	WaveSizes
	PausedCount int
}

// Validate implements Benchmark.
func (r Reclaim) Validate() error {
	if limit := min(r.NodeCount/quorum.GroupSize, r.NodeCount-quorum.GroupSize); r.PausedCount > max(0, limit) {
		return fmt.Errorf("--paused is %d, expected at most %d: paused nodes share no group, and --nodes is %d", r.PausedCount, limit, r.NodeCount)
	}
	return errors.Join(r.WaveSizes.Validate(), checkAtLeast("paused", r.PausedCount, 0))
}

func (r Reclaim) run(ctx context.Context, s *session) error {
	if r.PausedCount > quorum.MaxMissing && s.options.RingCount != 1 {
		return fmt.Errorf("--paused is %d, expected at most %d unless --rings is 1: no take-over is confirmed in a group with more paused members", r.PausedCount, quorum.MaxMissing)
	}
	var measured *localWave
	err := s.runOnCluster(ctx, r.getClusterOptions(), func(c *cluster) (err error) {
		if err := s.preloadMixed(ctx, r.RecordCount); err != nil {
			return err
		}
		// With one ring, nodes that are at least GroupSize apart share no group, and joins only separate them further.
		ordered := slices.SortedFunc(slices.Values(c.listRunning()), func(a, b *node) int { return a.position.Compare(b.position) })
		var paused []*node
		for index := range r.PausedCount {
			paused = append(paused, ordered[index*r.NodeCount/r.PausedCount])
		}
		blocked := &blockedRange{paused: paused}
		if measured, err = c.measureWave(ctx, r.WaveSizes, blocked); err != nil || len(blocked.keys) == 0 {
			return err
		}
		elapsed, err := c.measureUnblocking(ctx, measured, blocked, r.Hour)
		if limit := r.Hour / 60; elapsed > limit {
			s.report.AddViolation(fmt.Errorf("the blocked surplus was reclaimed %v after its members resumed, expected at most %v", elapsed, limit))
		}
		return err
	})
	return errors.Join(err, s.reportRoofline(ctx, measured))
}

// localWave is a wave on a cluster, with the least work that it requires.
type localWave struct {
	wave
	handoffBytes, surplusBytes float64
	// distinctSurplusBytes counts each record once, however many nodes prune it.
	distinctSurplusBytes float64
}

// measureWave pauses the nodes of blocked, measures the load by itself, and then under the same load adds the newcomers.
// The clock stops when all surplus outside blocked is reclaimed.
func (c *cluster) measureWave(ctx context.Context, sizes WaveSizes, blocked *blockedRange) (*localWave, error) {
	s, paused := c.session, blocked.paused
	if err := c.waitUntilSteady(ctx); err != nil {
		return nil, err
	}
	oldHolders := listHolders(c.listRunning())
	newcomers := planNewcomers(oldHolders, sizes.NewcomerCount)
	if err := c.pauseNodes(paused...); err != nil {
		return nil, err
	}
	foreground := s.newMixedTraffic(sizes.Rates)
	s.printProgress("measuring the load without a wave, with %d nodes paused", len(paused))
	if _, _, err := s.runTraffic(ctx, "baseline_", foreground, func() error { return sleep(ctx, sizes.BaselineDuration) }); err != nil {
		return nil, err
	}
	measured := &localWave{wave: wave{
		oldNodes: c.listRunning(), memberCount: sizes.NodeCount + sizes.NewcomerCount, isReclaimed: blocked.requireProvableReclaimed(ctx),
		isPruningHeld: sizes.IsPruningHeld, isLocal: true,
	}}
	measured.startNewcomers = func() ([]*node, time.Time, error) {
		started, startedAt, err := c.newWaveStarter(ctx, newcomers)()
		blocked.setFinalRing(buildRing(oldHolders, listHolders(started))) // Another build chooses other rings than the plan.
		return started, startedAt, err
	}
	entries := s.workload.Ledger.ListEntries()
	_, _, err := s.runTraffic(ctx, "", foreground, func() error {
		usage, err := c.measureUsage(ctx, "", func() error {
			return c.recordTimeline(ctx, sizes.TimelinePath, func() error { return s.runWave(ctx, &measured.wave) })
		})
		if err == nil {
			s.report.AddHeadline("deletions_per_cpu_second", measured.activity.prunedCount/usage.CPUSeconds)
			s.report.AddViolation(c.session.checkSpaceReturned(ctx, measured.oldNodes))
		}
		return err
	})
	s.report.promote("baseline_read_p99_ms", "read_p99_ms")
	s.report.checkLatency("read_p99_ms", maxWaveReadMilliseconds)
	if err != nil {
		return nil, err
	}
	measured.computeLeastWork(oldHolders, listHolders(measured.newcomers), blocked.keys, entries)
	return measured, nil
}

// computeLeastWork derives the bytes to hand off and to free from the placement rule, not from the nodes' counters.
func (w *localWave) computeLeastWork(oldHolders, newcomers []placement.Holder, blockedKeys record.RangeSet, entries []record.Entry) {
	final := newLayout(buildRing(oldHolders, newcomers), entries)
	for _, newcomer := range newcomers {
		w.handoffBytes += float64(final.sumBytes(newcomer.Position))
	}
	entries = slices.DeleteFunc(slices.Clone(entries), func(entry record.Entry) bool { return blockedKeys.Contains(entry.Key) })
	before, after := newLayout(buildRing(oldHolders), entries), newLayout(final.ring, entries)
	for _, old := range w.oldNodes {
		w.surplusBytes += float64(before.sumBytes(old.position) - after.sumBytes(old.position))
	}
	isSurplus := make([]bool, len(before.entries))
	for _, old := range w.oldNodes {
		for _, index := range before.indexes[old.position] {
			if _, isKept := slices.BinarySearch(after.indexes[old.position], index); !isKept && !isSurplus[index] {
				isSurplus[index] = true
				w.distinctSurplusBytes += float64(before.entries[index].Size)
			}
		}
	}
}

// reportRoofline does nothing if the wave did not complete. The nodes must have stopped.
func (s *session) reportRoofline(ctx context.Context, measured *localWave) error {
	if measured == nil || ctx.Err() != nil {
		return nil
	}
	limits, err := s.measureHardware()
	if err != nil {
		return err
	}
	diskSeconds, cpuSeconds := limits.computeReclaimSeconds(measured.handoffBytes, measured.surplusBytes, measured.distinctSurplusBytes)
	s.report.Add("required_proof_read_mb", quorum.Proof*measured.distinctSurplusBytes/1e6)
	s.report.AddHeadline("proof_bytes_read_per_byte_freed", measured.activity.provedBytes/measured.activity.prunedBytes)
	s.report.Add("required_handoff_mb", measured.handoffBytes/1e6)
	s.report.Add("disk_roofline_seconds", diskSeconds)
	s.report.Add("disk_free_seconds", measured.surplusBytes/limits.freedBytesPerSecond) // The roofline leaves this out.
	s.report.Add("cpu_roofline_seconds", cpuSeconds)
	s.report.AddHeadline("roofline_seconds", max(diskSeconds, cpuSeconds))
	s.report.AddHeadline("roofline_ratio", measured.totalSeconds/max(diskSeconds, cpuSeconds))
	return nil
}
