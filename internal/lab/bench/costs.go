package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
)

const (
	// coldFraction of the requests find no connection into their group, as among 40,000 nodes with the default limit.
	coldFraction = 0.9
	// A record of smallUploadSize is sent whole, and one of largeUploadSize in parts.
	smallUploadSize, largeUploadSize = 4 << 10, 256 << 10
	// These divide the rate for the dearer requests. At a lower rate, the variation of the idle cost would hide theirs.
	missingReadDivisor, largeUploadDivisor = 2, 10
)

// computeColdConnectionLimit returns the peers.max_connections that comes nearest to coldFraction among nodeCount nodes on one ring.
// The connections to a node's neighbors are not limited, and reach 3 × quorum.GroupSize - 2 groups.
func computeColdConnectionLimit(nodeCount int) int {
	distantFraction := 1 - float64(3*quorum.GroupSize-2)/float64(nodeCount)
	if distantFraction <= coldFraction {
		return 1
	}
	return max(1, int(math.Round(math.Log(coldFraction/distantFraction)/math.Log(1-quorum.GroupSize/float64(nodeCount)))))
}

// Costs measures what one request of each kind costs all nodes of a network without faults.
type Costs struct {
	NodeCount int
	// Rate is that of the small uploads and of the reads, per second.
	Rate float64
	// Duration is the length of each measurement, that of the idle nodes included.
	Duration time.Duration
	// IsCold leaves the nodes so few connections that most requests find none into their group.
	IsCold bool
	// Machines, unless nil, has the limits of emulated machines.
	Machines *FullSize
}

// IsEmulated reports whether the nodes run on emulated machines.
func (b Costs) IsEmulated() bool { return b.Machines != nil }

// Validate implements Benchmark.
func (b Costs) Validate() error {
	err := errors.Join(checkAtLeast("nodes", b.NodeCount, quorum.GroupSize), checkAtLeast("rate", b.Rate, 1),
		checkAtLeast("duration", b.Duration, time.Millisecond))
	if err == nil && b.IsEmulated() {
		return b.buildSetup(1).Validate()
	}
	return err
}

// buildSetup returns Machines with the sizes of b, and a short warm-up.
func (b Costs) buildSetup(ringCount int) FullSize {
	setup := *b.Machines
	setup.NodeCount, setup.RecordCount, setup.Hour = b.NodeCount, b.NodeCount, time.Hour
	setup.Rates, setup.BaselineDuration = Rates{Reads: 1, Uploads: 1}, time.Second
	setup.NetworkFlags = []string{fmt.Sprintf("--rings=%d", cmp.Or(ringCount, placement.DefaultRingCount))}
	if b.IsCold {
		setup.NetworkFlags = []string{"--rings=1", fmt.Sprintf("--max-connections=%d", computeColdConnectionLimit(b.NodeCount))}
	}
	return setup
}

func (b Costs) run(ctx context.Context, s *session) error {
	measure := func(c *cluster) error { return b.measureKinds(ctx, c) }
	if b.IsEmulated() {
		defer limitEmulator(b.NodeCount)()
		return s.runOnEmulatedCluster(ctx, b.buildSetup(s.options.RingCount), 0, measure)
	}
	return s.runOnCluster(ctx, clusterOptions{nodeCount: b.NodeCount, hour: time.Hour, isCold: b.IsCold}, measure)
}

func (b Costs) measureKinds(ctx context.Context, c *cluster) error {
	s := c.session
	// No record is read twice, so no cache answers.
	if err := s.preloadFixed(ctx, int(b.Rate*b.Duration.Seconds())+1, smallUploadSize); err != nil {
		return err
	}
	selectKey := load.NewCrawlSelector(s.workload.Ledger.ListEntries())
	if err := errors.Join(c.waitUntilSteady(ctx), sleep(ctx, b.Duration/2)); err != nil {
		return err
	}
	idle, err := c.measureCost(ctx, func() error { return sleep(ctx, b.Duration) })
	if err != nil {
		return err
	}
	s.report.Add("idle_cores_used", idle.totals[cpuSecondsName]/idle.duration.Seconds())
	s.report.Add("idle_handshakes_per_second", idle.totals[handshakesName]/idle.duration.Seconds())
	// The reads come first, because the stores sort their segments after uploads.
	for _, kind := range []requestKind{
		{"read", b.Rate, s.workload.NewRead(s.driver, selectKey)},
		{"missing_read", b.Rate / missingReadDivisor, func() error { return s.workload.ReadMissingKey(s.driver) }},
		{"upload", b.Rate, s.workload.NewUpload(s.driver, load.NewFixedSize(smallUploadSize))},
		{"large_upload", b.Rate / largeUploadDivisor, s.workload.NewUpload(s.driver, load.NewFixedSize(largeUploadSize))},
	} {
		if err := b.measureKind(ctx, c, kind, idle); err != nil {
			return err
		}
	}
	return nil
}

type requestKind struct {
	name      string
	rate      float64
	operation load.Operation
}

// measureKind reports the mean cost of a request of kind beyond the rates of idle. A failed request makes the run void.
func (b Costs) measureKind(ctx context.Context, c *cluster, kind requestKind, idle resourceCost) error {
	s := c.session
	s.printProgress("measuring %s at %.4g requests/s", kind.name, kind.rate)
	var requests *load.Measurement
	cost, err := c.measureCost(ctx, func() error {
		loopContext, cancel := context.WithTimeout(ctx, b.Duration)
		defer cancel()
		requests = load.RunOpenLoop(loopContext, kind.rate, kind.operation)
		return context.Cause(ctx)
	})
	if err != nil {
		return err
	}
	s.reportMeasurement(kind.name, requests)
	if requests.FirstError != nil {
		s.report.AddViolation(fmt.Errorf("%d requests of kind %s failed, first: %w", requests.ErrorCount, kind.name, requests.FirstError))
	}
	totals, requestCount := map[string]float64{}, float64(requests.GetRequestCount())
	cost.addExcess(totals, idle)
	s.report.Add(kind.name+"_"+callsName, totals[callsName]/requestCount)
	s.report.AddHeadline(kind.name+"_cpu_ms", 1000*totals[cpuSecondsName]/requestCount)
	s.report.AddHeadline(kind.name+"_"+handshakesName, totals[handshakesName]/requestCount)
	return nil
}
