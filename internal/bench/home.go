package bench

import (
	"context"
	"errors"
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
		measured, err := t.measureArrival(ctx, arrival{nodes: newcomers})
		if err != nil {
			return err
		}
		_, linkRate := h.computeSpareRates()
		fetchedBytes := sumActivity(nil, measured.finalStatuses[len(measured.oldNodes):]).movedBytes / float64(len(newcomers))
		s.report.AddHeadline("handoff_link_fraction", fetchedBytes/measured.handoffSeconds/linkRate)
		return nil
	})
}
