package bench

import (
	"context"
	"math"
	"runtime"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

// Sizes of the scenario in which small reads compete with transfers of the largest records.
const (
	maxLargeRecordCount    = 128
	largeReadClientsPerCPU = 0.5
)

// Read measures peak read rates, with one cluster per record size.
type Read struct {
	ThroughputSizes
	// Rates has the uploads per second that accompany the reads in the fault scenarios,
	// and the small reads per second that compete with large transfers.
	Rates Rates
}

func (r Read) run(ctx context.Context, s *session) error {
	for _, size := range r.RecordSizes {
		if err := s.runOnCluster(ctx, r.getClusterOptions(), func(c *cluster) error { return r.measureSize(ctx, c, size) }); err != nil {
			return err
		}
	}
	return nil
}

func (r Read) measureSize(ctx context.Context, c *cluster, size datadir.Size) error {
	s := c.session
	if err := s.preloadFixed(ctx, r.getRecordCount(size), int(size)); err != nil {
		return err
	}
	if err := c.waitUntilSteady(ctx); err != nil {
		return err
	}
	selectKey := load.NewSkewedSelector(s.workload.Ledger.ListEntries())
	scenarioRate := 0.0
	for _, interfaceName := range r.Interfaces {
		clientCount := limitClients(r.ClientCount, int(size))
		if interfaceName == interfaceCLI {
			clientCount = min(clientCount, runtime.NumCPU())
		}
		measurement, err := r.measurePeak(ctx, c, formatCaseName("read", size, interfaceName), clientCount, math.MaxInt, s.workload.NewRead(c.newDriver(ctx, interfaceName), selectKey))
		if err != nil {
			return err
		}
		if r.hasScenarios(size, interfaceName) {
			scenarioRate = scenarioLoadFraction * measurement.ComputeRate()
		}
	}
	if scenarioRate == 0 {
		return nil
	}
	foreground := traffic{rates: Rates{Reads: scenarioRate, Uploads: r.Rates.Uploads}, sizes: load.NewFixedSize(int(size)), selectKey: selectKey}
	if err := r.measureHotRecord(ctx, s, foreground); err != nil {
		return err
	}
	if err := r.measureFaults(ctx, c, foreground); err != nil {
		return err
	}
	return r.measureLargeTransfers(ctx, c, selectKey)
}

// measureHotRecord directs half of the reads to one record.
func (r Read) measureHotRecord(ctx context.Context, s *session, foreground traffic) error {
	s.printProgress("one record takes half of %.0f reads/s", foreground.rates.Reads)
	foreground.selectKey = load.NewHotSelector(s.workload.Ledger.ListEntries()[0].Key, foreground.selectKey)
	_, _, err := s.runTraffic(ctx, "hot_", foreground, func() error { return sleep(ctx, r.Duration) })
	s.report.promote("hot_read_p99_ms")
	return err
}

// measureLargeTransfers times small reads while closed-loop clients crawl records of the largest size.
func (r Read) measureLargeTransfers(ctx context.Context, c *cluster, selectSmallKey load.Selector) error {
	s := c.session
	smallCount := len(s.workload.Ledger.ListEntries())
	if err := s.preloadFixed(ctx, min(max(1, int(r.MaxBytes/record.MaxSize)), maxLargeRecordCount), record.MaxSize); err != nil {
		return err
	}
	if err := c.waitUntilSteady(ctx); err != nil {
		return err
	}
	readLarge := s.workload.NewRead(s.driver, load.NewCrawlSelector(s.workload.Ledger.ListEntries()[smallCount:]))
	_, _, err := s.runTraffic(ctx, "small_", traffic{rates: Rates{Reads: r.Rates.Reads}, selectKey: selectSmallKey}, func() error {
		_, err := r.measurePeak(ctx, c, "large_read", int(math.Ceil(largeReadClientsPerCPU*float64(runtime.NumCPU()))), math.MaxInt, readLarge)
		return err
	})
	s.report.promote("small_read_p99_ms")
	return err
}
