package bench

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
)

// Home measures joins of empty nodes on home hardware, until the surplus that they cause is freed.
type Home struct {
	FullSize
	// Newcomers are the gateways of a deployment's admitted nodes that have not been started yet.
	Newcomers []string
	// NewcomerCount applies to emulated machines.
	NewcomerCount int
}

// Validate implements Benchmark.
func (h Home) Validate() error {
	if h.IsEmulated() {
		return errors.Join(h.FullSize.Validate(), checkAtLeast("newcomers", h.NewcomerCount, 1))
	}
	return errors.Join(h.FullSize.Validate(), checkGateways("newcomer", h.Newcomers))
}

func (h Home) run(ctx context.Context, s *session) error {
	return s.runOnTestbed(ctx, h.FullSize, h.Newcomers, h.NewcomerCount, func(t *testbed, newcomers []*node) error {
		if err := t.measureBaseline(ctx, "baseline_"); err != nil {
			return err
		}
		var reads *load.Measurement
		measured, err := t.measureArrival(ctx, arrival{nodes: newcomers, observe: func(ctx context.Context) { reads = t.readThroughNewcomers(ctx, newcomers) }})
		if err != nil {
			return err
		}
		t.reportMeasurement("newcomer_read", reads)
		t.report.promote("newcomer_read_p99_ms")
		_, linkRate := h.computeSpareRates()
		fetchedBytes := sumActivity(nil, measured.finalStatuses[len(measured.oldNodes):]).movedBytes / float64(len(newcomers))
		s.report.AddHeadline("handoff_link_fraction", fetchedBytes/measured.handoffSeconds/linkRate)
		return nil
	})
}

// readThroughNewcomers gives each newcomer the reads of one node, from when all have begun to fetch until ctx is done.
func (t *testbed) readThroughNewcomers(ctx context.Context, newcomers []*node) *load.Measurement {
	if _, err := t.waitUntil(ctx, "every newcomer fetches", newcomers, func(_ *node, status api.Status) error {
		if status.Counters.FetchedBytes == 0 {
			return errors.New("has fetched nothing")
		}
		return nil
	}); err != nil {
		return &load.Measurement{}
	}
	selectKey := t.newTraffic().selectKey
	return load.RunOpenLoop(ctx, t.setup.getRates().Reads*float64(len(newcomers))/float64(t.setup.countNodes()), func() error {
		return t.workload.ReadThrough(t.driver, newcomers[rand.IntN(len(newcomers))].gateway, selectKey())
	})
}
