package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

// Deep measures one node that holds RecordCount records: its recovery from a crash, the cost of reconciling
// identical ranges, and the time to reclaim SurplusCount of them.
//
// Seven nodes hold every record, and an eighth joins. Keys are chosen so that the newcomer displaces only the measured node,
// which lets the other six share one copy on disk.
type Deep struct {
	RecordCount, SurplusCount int
	RecordSize                datadir.Size
	// ScaleFactor, unless 1, adds a first run with that fraction of the records.
	ScaleFactor int
}

// Validate implements Benchmark.
func (d Deep) Validate() error {
	return errors.Join(checkAtLeast("scale-factor", d.ScaleFactor, 1), checkAtLeast("surplus", d.SurplusCount, d.ScaleFactor),
		checkAtLeast("records", d.RecordCount, d.SurplusCount), checkRecordSize(d.RecordSize))
}

func (d Deep) run(ctx context.Context, s *session) error {
	const smallPrefix = "small_"
	if d.ScaleFactor > 1 {
		small := Deep{RecordCount: d.RecordCount / d.ScaleFactor, SurplusCount: d.SurplusCount / d.ScaleFactor, RecordSize: d.RecordSize}
		if err := small.measureSize(ctx, s); err != nil {
			return err
		}
		for index := range s.report.Figures {
			s.report.Figures[index].Name = smallPrefix + s.report.Figures[index].Name
		}
	}
	if err := d.measureSize(ctx, s); err != nil || d.ScaleFactor == 1 {
		return err
	}
	for _, name := range []string{"crash_to_voting_seconds", "time_to_reclaim_seconds", "peak_resident_mib"} {
		s.report.AddHeadline(name+"_growth", s.report.GetFigure(name)/s.report.GetFigure(smallPrefix+name))
	}
	return nil
}

func (d Deep) measureSize(ctx context.Context, s *session) error {
	return s.runOnCluster(ctx, clusterOptions{nodeCount: quorum.GroupSize, hour: time.Hour}, func(c *cluster) error {
		oldNodes := c.listRunning()
		newcomers := planNewcomers(listHolders(oldNodes), 1)
		ring := buildRing(listHolders(oldNodes), newcomers)
		// With 8 members each key excludes exactly one. The measured node is the one farthest from the newcomer.
		farthest := slices.Collect(ring.WalkNearestByIdentity(record.Key(newcomers[0].Position)))[quorum.GroupSize]
		measured := oldNodes[slices.IndexFunc(oldNodes, func(old *node) bool { return old.position == farthest })]
		if err := c.killNodes(oldNodes...); err != nil {
			return err
		}
		if err := s.seedStores(ctx, measured, oldNodes, int(d.RecordSize), []seedGroup{
			{ring.FindResponsibility(measured.position).Complement(), d.SurplusCount},
			{ring.FindResponsibility(newcomers[0].Position).Complement(), d.RecordCount - d.SurplusCount},
		}); err != nil {
			return fmt.Errorf("seed stores: %w", err)
		}
		if err := c.restartNodes(ctx, oldNodes...); err != nil {
			return err
		}
		s.addEntries(measured)
		if err := c.waitUntilSteady(ctx); err != nil {
			return err
		}
		if err := measureRecovery(ctx, c, measured); err != nil {
			return err
		}
		joins := &wave{oldNodes: oldNodes, memberCount: ring.Len(), isReclaimed: checkReclaimed, startNewcomers: c.newWaveStarter(ctx, newcomers)}
		if _, err := c.measureUsage(ctx, "", func() error { return s.runWave(ctx, joins) }); err != nil {
			return err
		}
		s.report.AddViolation(c.session.checkSpaceReturned(ctx, []*node{measured}))
		memory, err := readMemoryUsage(measured.pid)
		s.report.AddHeadline("peak_resident_mib", memory.peakResident)
		return err
	})
}

// measureRecovery kills measured, and times its return. Its peers hold the same records, so all that it reconciles is identical.
func measureRecovery(ctx context.Context, c *cluster, measured *node) error {
	s := c.session
	s.printProgress("killing and restarting %s", measured.name)
	crashedAt := time.Now()
	if err := errors.Join(c.killNodes(measured), c.restartNodes(ctx, measured)); err != nil {
		return err
	}
	s.report.Add("crash_to_gateway_seconds", time.Since(crashedAt).Seconds())
	s.addEntries(measured)
	statuses, err := s.waitUntil(ctx, "the restarted node votes", []*node{measured}, requireAll(checkVoting, checkSynchronized))
	if err != nil {
		return err
	}
	if err := s.workload.NewRead(s.driver, load.NewSkewedSelector(s.workload.Ledger.ListEntries()))(); err != nil {
		return err
	}
	s.report.AddHeadline("crash_to_voting_seconds", time.Since(crashedAt).Seconds())
	s.report.AddHeadline("identical_reconciliation_bytes", float64(statuses[0].Counters.ReconciliationBytes))
	memory, err := readMemoryUsage(measured.pid)
	s.report.Add("resident_mib", memory.resident)
	return err
}
