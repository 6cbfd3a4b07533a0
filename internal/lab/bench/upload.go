package bench

import (
	"context"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

// Upload measures peak upload rates. Each case has a fresh cluster, so that none pays for the background work of another.
type Upload struct {
	ThroughputSizes
	// ReadRate is the reads per second that accompany the uploads in the fault scenarios.
	ReadRate float64
	// HasOverload follows each case through HTTP with twice its rate, in place of the fault scenarios.
	HasOverload bool
}

func (u Upload) run(ctx context.Context, s *session) error {
	var largeCases []string
	for _, size := range u.RecordSizes {
		for _, interfaceName := range u.Interfaces {
			prefix := formatCaseName("upload", size, interfaceName)
			if err := s.runOnCluster(ctx, u.getClusterOptions(), func(c *cluster) error { return u.measureCase(ctx, c, prefix, size, interfaceName) }); err != nil {
				return err
			}
			if size == record.MaxSize {
				largeCases = append(largeCases, prefix)
			}
		}
	}
	if len(largeCases) == 0 {
		return nil
	}
	limits, err := s.measureHardware()
	for _, prefix := range largeCases {
		s.report.AddHeadline(prefix+"_disk_fraction", s.report.GetFigure(prefix+"_stored_mb_per_second")*1e6/limits.diskBytesPerSecond)
	}
	return err
}

func (u Upload) measureCase(ctx context.Context, c *cluster, prefix string, size datadir.Size, interfaceName string) error {
	s, sizes := c.session, load.NewFixedSize(int(size))
	var seconds float64
	if interfaceName == interfaceCLI {
		var err error
		if seconds, err = c.measureCommandUploads(ctx, prefix, u.getRecordCount(size), int(size)); err != nil {
			return err
		}
		s.report.promote(prefix + "_per_second")
	} else {
		measurement, err := u.measurePeak(ctx, c, prefix, limitClients(u.ClientCount, int(size)), int(u.MaxBytes/size), s.workload.NewUpload(c.newDriver(ctx, interfaceName), sizes))
		if err != nil {
			return err
		}
		seconds = measurement.Elapsed.Seconds()
	}
	// Copies that follow an acknowledgement count only if the nodes have them by now.
	statuses, err := getStatuses(ctx, c.listRunning())
	if err != nil {
		return err
	}
	s.report.Add(prefix+"_stored_mb_per_second", sumActivity(nil, statuses).storedBytes/1e6/seconds)
	if u.HasOverload && interfaceName == interfaceHTTP {
		s.measureOverload(ctx, prefix, s.workload.NewUpload(s.driver, sizes), s.report.GetFigure(prefix+"_per_second"), u.Duration)
		return nil
	}
	if !u.hasScenarios(size, interfaceName) {
		return nil
	}
	rates := Rates{Reads: u.ReadRate, Uploads: scenarioLoadFraction * s.report.GetFigure(prefix+"_per_second")}
	return u.measureFaults(ctx, c, traffic{rates: rates, sizes: sizes, selectKey: load.NewSkewedSelector(s.workload.Ledger.ListEntries())})
}
