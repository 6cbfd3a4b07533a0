package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/lab/emulation"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

// Prune measures the prune phase by itself: audits are held back until the hand-off has finished, and there is no other load.
type Prune struct {
	NodeCount, NewcomerCount, RecordCount int
	RecordSize                            datadir.Size
	IsCacheCold                           bool
}

// Validate implements Benchmark.
func (p Prune) Validate() error {
	return errors.Join(checkAtLeast("nodes", p.NodeCount, quorum.GroupSize), checkAtLeast("newcomers", p.NewcomerCount, 1),
		checkAtLeast("records", p.RecordCount, 1), checkRecordSize(p.RecordSize))
}

func (p Prune) run(ctx context.Context, s *session) error {
	err := s.runOnCluster(ctx, clusterOptions{nodeCount: p.NodeCount, hour: time.Hour, holdFile: holdFileName}, func(c *cluster) error {
		oldNodes := c.listRunning()
		if err := p.createSurplus(ctx, c); err != nil {
			return err
		}
		return p.measurePruning(ctx, c, oldNodes)
	})
	if err != nil {
		return err
	}
	limits, err := s.measureHardware()
	s.report.AddHeadline("roofline_deletions_per_cpu_second", limits.hashBytesPerSecond/hashesPerDeletion/float64(p.RecordSize))
	return err
}

func (p Prune) createSurplus(ctx context.Context, c *cluster) error {
	oldNodes := c.listRunning()
	if err := c.session.preloadFixed(ctx, p.RecordCount, int(p.RecordSize)); err != nil {
		return err
	}
	if err := c.waitUntilSteady(ctx); err != nil {
		return err
	}
	if err := holdPruning(oldNodes); err != nil {
		return err
	}
	if _, err := c.addNodes(ctx, planNewcomers(listHolders(oldNodes), p.NewcomerCount)); err != nil {
		return err
	}
	nodes := c.listRunning()
	_, err := c.session.waitUntil(ctx, "the hand-off ends", nodes, requireAll(checkSynchronized, checkVoting, requireMemberCount(len(nodes)), checkRewritten))
	if err == nil {
		_, err = c.session.waitUntil(ctx, "the newcomers have no surplus", nodes[len(oldNodes):], checkReclaimed)
	}
	if err != nil || !p.IsCacheCold {
		return err
	}
	if err := vfs.SyncFilesystem(c.session.directory); err != nil { // Dirty pages cannot be evicted.
		return err
	}
	return visitNodes(nodes, maxParallelCalls, func(_ int, current *node) error { return emulation.EvictPageCache(current.dataDirectory) })
}

func (p Prune) measurePruning(ctx context.Context, c *cluster, oldNodes []*node) error {
	s, nodes := c.session, c.listRunning()
	initialStatuses, err := getStatuses(ctx, nodes)
	if err != nil {
		return err
	}
	// Newcomers have no hold file. One that copied a range which another newcomer took over has pruned it by now, untimed and uncounted.
	if initial := sumActivity(nil, initialStatuses[:len(oldNodes)]); initial.auditCount > 0 || initial.prunedCount > 0 {
		return fmt.Errorf("%.0f audits and %.0f deletions of old nodes came before the hold file was removed", initial.auditCount, initial.prunedCount)
	}
	s.report.Add("untimed_newcomer_deletion_count", sumActivity(nil, initialStatuses[len(oldNodes):]).prunedCount)
	s.printProgress("releasing the pruners")
	var total activity
	var seconds float64
	usage, err := c.measureUsage(ctx, "", func() error {
		startedAt := time.Now()
		if err := releasePruning(oldNodes); err != nil {
			return err
		}
		finalStatuses, err := s.waitUntil(ctx, "the surplus is reclaimed", nodes, checkReclaimed)
		total, seconds = sumActivity(initialStatuses, finalStatuses), time.Since(startedAt).Seconds()
		return err
	})
	if err != nil {
		return err
	}
	s.report.AddViolation(c.session.checkSpaceReturned(ctx, oldNodes))
	s.report.AddHeadline("prune_seconds", seconds)
	s.reportDeletions(total, seconds)
	s.report.AddHeadline("deletions_per_cpu_second", total.prunedCount/usage.CPUSeconds)
	return nil
}
