package bench

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
	"github.com/fenwick-commons/fenwick/internal/lab/emulation"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

const (
	// A run with full-size records is void above either bound on read p99. The second is for records of up to smallReadSize.
	maxFullSizeReadMilliseconds = 1000
	maxSmallReadMilliseconds    = 500
	smallReadSize               = 64 << 10
	// A read of over hugeReadSize needs most of maxFullSizeReadMilliseconds on its two links, and the seed decides how popular such records are.
	hugeReadSize  = 3_000_000
	latencyWindow = 10 * time.Second
	// The load of the target network on each node, per second.
	readsPerNode, uploadsPerNode = 2, 0.4
)

// FullSize is what the benchmarks of full-size records on home hardware share.
// Without gateways they emulate the machines, and the program must have called emulation.Isolate.
type FullSize struct {
	Deployment
	// NodeCount, Hour and NetworkFlags, which are further flags of "devnet create", apply to emulated machines.
	NodeCount    int
	Hour         time.Duration
	NetworkFlags []string
	// NodeBytes is the data on each node, unless RecordCount is set.
	NodeBytes   datadir.Size
	RecordCount int
	// PreloadSeed, unless zero, is the seed with which Preload has uploaded the records already.
	PreloadSeed uint64
	// The limits of each machine. They give the roofline, and emulated machines have them.
	SeeksPerSecond, DiskMegabytes, LinkMegabits, UplinkMegabits, LossPercent float64
	RoundTrip                                                                time.Duration
	// Rates that are zero are those of the target network.
	Rates Rates
	// BaselineDuration is how long the load runs before the event.
	BaselineDuration time.Duration
}

// IsEmulated reports whether the benchmark starts machines of its own.
func (f FullSize) IsEmulated() bool { return len(f.Gateways) == 0 }

// Validate implements Benchmark.
func (f FullSize) Validate() error {
	err := errors.Join(checkAtLeast("records", f.countRecords(), 1), checkAtLeast("baseline", f.BaselineDuration, time.Millisecond),
		checkAtLeast("link-mbit", f.LinkMegabits, 1), checkAtLeast("uplink-mbit", f.UplinkMegabits, 0),
		checkAtLeast("disk-iops", f.SeeksPerSecond, 1), checkAtLeast("disk-mb", f.DiskMegabytes, 1))
	if f.IsEmulated() {
		return errors.Join(err, checkAtLeast("nodes", f.NodeCount, quorum.GroupSize))
	} else if f.NetworkPath == "" {
		err = errors.Join(err, errors.New("--network is required with --gateway"))
	}
	return errors.Join(err, checkGateways("gateway", f.Gateways))
}

func (f FullSize) countNodes() int { return cmp.Or(len(f.Gateways), f.NodeCount) }

func (f FullSize) countRecords() int {
	return cmp.Or(f.RecordCount, int(f.NodeBytes)*f.countNodes()/quorum.GroupSize/load.MeanFullSize)
}

func (f FullSize) computeNodeBytes() int64 {
	return int64(f.countRecords()) * load.MeanFullSize * quorum.GroupSize / int64(max(f.countNodes(), 1))
}

func (f FullSize) computeCapacityBytes() int64 { return 4*int64(f.NodeBytes) + 2<<30 }

func (f FullSize) getWarmUpDuration() time.Duration { return min(f.BaselineDuration, 10*time.Second) }

func (f FullSize) getRates() Rates {
	return Rates{Reads: cmp.Or(f.Rates.Reads, readsPerNode*float64(f.countNodes())), Uploads: cmp.Or(f.Rates.Uploads, uploadsPerNode*float64(f.countNodes()))}
}

func (f FullSize) getHardware() emulation.Hardware {
	const cacheDivisor, bytesPerMegabit = 10, 1e6 / 8
	return emulation.Hardware{
		Disk: emulation.DiskLimits{SeeksPerSecond: f.SeeksPerSecond, BytesPerSecond: f.DiskMegabytes * 1e6, CacheBytes: f.computeNodeBytes() / cacheDivisor},
		Link: emulation.LinkLimits{
			UplinkBytesPerSecond: cmp.Or(f.UplinkMegabits, f.LinkMegabits) * bytesPerMegabit, DownlinkBytesPerSecond: f.LinkMegabits * bytesPerMegabit,
			RoundTrip: f.RoundTrip, LossFraction: f.LossPercent / 100,
		},
	}
}

// testbed is a preloaded network of full-size records.
type testbed struct {
	*session
	machines
	setup FullSize
	// running are the nodes that run, and placed is where the records were when those last settled.
	running []*node
	placed  *layout
}

// runOnTestbed preloads a network, calls measure with the nodes that have not been started, and checks the final state.
func (s *session) runOnTestbed(ctx context.Context, setup FullSize, newcomerGateways []string, newcomerCount int, measure func(t *testbed, newcomers []*node) error) error {
	run := func(hosts machines, network *identity.Network, nodes, newcomers []*node) error {
		return s.runOnNodes(ctx, network, nodes, setup.ReadBackBytes, func([]*node) ([]*node, error) {
			t := &testbed{session: s, machines: hosts, setup: setup, running: nodes}
			if err := t.preloadRecords(ctx); err != nil {
				return nil, err
			}
			if err := measure(t, newcomers); err != nil {
				return nil, err
			}
			return t.running, t.changeMachines(ctx, actionLiftLimits)
		})
	}
	if setup.IsEmulated() {
		return s.runOnEmulatedMachines(setup, newcomerCount, run)
	}
	network, networkError := readNetwork(setup.NetworkPath)
	nodes, nodesError := s.connectNodes(setup.Gateways)
	newcomers, err := s.connectNodes(newcomerGateways)
	if err := errors.Join(networkError, nodesError, err); err != nil {
		return err
	}
	if slices.ContainsFunc(newcomers, func(newcomer *node) bool { return isAnswering(ctx, newcomer) }) {
		return errors.New("a gateway in --newcomer already answers: start the newcomers only when the benchmark asks for them")
	}
	return run(newOperatedMachines(s), network, nodes, newcomers)
}

func (t *testbed) changeMachines(ctx context.Context, action machineAction, nodes ...*node) error {
	_, err := t.applyAction(ctx, action, nodes...)
	return err
}

func (t *testbed) preloadRecords(ctx context.Context) error {
	_, err := t.waitUntil(ctx, "every node votes", t.running, checkVoting)
	if err == nil && t.setup.PreloadSeed != 0 {
		t.printProgress("deriving the keys of %d records", t.setup.countRecords())
		err = t.workload.AssumeUploaded(ctx, t.setup.PreloadSeed, t.setup.countRecords(), load.DrawFullSize)
	} else if err == nil {
		err = t.preloadFullSize(ctx, t.setup.countRecords())
	}
	if err != nil {
		return err
	}
	if err := t.waitUntilSettled(ctx); err != nil {
		return err
	}
	statuses, err := getStatuses(ctx, t.running)
	total := sumActivity(nil, statuses)
	t.report.Add("stored_mb_per_node", total.storedBytes/1e6/float64(len(statuses)))
	t.report.Add("bytes_written_per_byte_uploaded", total.storeWrittenBytes/total.storedBytes)
	return err
}

func (s *session) preloadFullSize(ctx context.Context, recordCount int) error {
	return s.preload(ctx, recordCount, 4*load.MeanFullSize, load.DrawFullSize, record.RangeSet{record.FullRange})
}

// waitUntilSettled waits until each record is on exactly its group and the stores are idle. No upload may be in flight.
func (t *testbed) waitUntilSettled(ctx context.Context) (err error) {
	if t.placed, err = t.waitUntilDeploymentPlaced(ctx, t.running); err == nil {
		t.placed.noteCopies(&t.workload.Ledger)
	}
	return err
}

// imposeLimits returns once the nodes have connected again, and have had a warm-up under load.
func (t *testbed) imposeLimits(ctx context.Context) error {
	if err := t.changeMachines(ctx, actionImposeLimits); err != nil {
		return err
	}
	t.driver.CloseIdle()
	if err := t.waitUntilSettled(ctx); err != nil {
		return err
	}
	rates := t.setup.getRates()
	t.printProgress("%.0f reads/s and %.1f uploads/s for %v, after a warm-up", rates.Reads, rates.Uploads, t.setup.BaselineDuration)
	_, _, err := t.applyTraffic(ctx, t.newTraffic(), func() error { return sleep(ctx, t.setup.getWarmUpDuration()) })
	return err
}

// measureBaseline imposes the limits, and measures the load by itself.
func (t *testbed) measureBaseline(ctx context.Context, prefix string) error {
	if err := t.imposeLimits(ctx); err != nil {
		return err
	}
	if err := t.measureRequests(ctx, prefix, func() (time.Time, error) { return time.Time{}, sleep(ctx, t.setup.BaselineDuration) }); err != nil {
		return err
	}
	return t.waitUntilSettled(ctx)
}

func (t *testbed) newTraffic() traffic { return t.newFullSizeTraffic(t.setup.getRates()) }

func (s *session) newFullSizeTraffic(rates Rates) traffic {
	entries := s.workload.Ledger.ListEntries()
	sizes := make(map[record.Key]int, len(entries))
	for _, entry := range entries {
		sizes[entry.Key] = int(entry.Size)
	}
	return traffic{rates: rates, sizes: load.DrawFullSize, selectKey: load.NewSkewedSelector(entries), readSizes: sizes}
}

// measureRequests applies the load while phase runs, and reports the requests from the time that phase returns.
// Without a prefix, reads above their bounds make the run void.
func (t *testbed) measureRequests(ctx context.Context, prefix string, phase func() (time.Time, error)) error {
	var skipped time.Duration
	reads, uploads, err := t.applyTraffic(ctx, t.newTraffic(), func() error {
		loadStartedAt := time.Now()
		measuredFrom, err := phase()
		skipped = max(measuredFrom.Sub(loadStartedAt), 0)
		return err
	})
	reads, uploads = reads.SkipStart(skipped), uploads.SkipStart(skipped)
	t.reportTraffic(prefix, reads, uploads)
	t.reportFullSizeReads(prefix, reads)
	return err
}

// reportFullSizeReads follows reportTraffic. Without a prefix, reads above their bounds make the run void.
func (s *session) reportFullSizeReads(prefix string, reads *load.Measurement) {
	smallReads, largeReads := reads.SplitBySize(smallReadSize)
	s.report.Add(prefix+"small_read_p99_ms", smallReads.ComputeLatency(0.99))
	s.report.Add(prefix+"large_read_p99_ms", largeReads.ComputeLatency(0.99))
	_, hugeReads := reads.SplitBySize(hugeReadSize)
	s.report.Add(prefix+"huge_read_percent", 100*float64(hugeReads.GetRequestCount())/float64(max(reads.GetRequestCount(), 1)))
	s.report.Add(prefix+"huge_read_p50_ms", hugeReads.ComputeLatency(0.5))
	s.report.Add(prefix+"worst_read_p99_ms", reads.ComputeWorstLatency(0.99, latencyWindow))
	if prefix == "" {
		s.report.promote("read_p99_ms", "small_read_p99_ms", "upload_p99_ms")
		s.report.checkLatency("read_p99_ms", maxFullSizeReadMilliseconds)
		s.report.checkLatency("small_read_p99_ms", maxSmallReadMilliseconds)
	}
}

// Preload uploads one part of the records of a FullSize benchmark, so that several machines can share that work.
type Preload struct {
	Gateways                          []string
	RecordCount, PartIndex, PartCount int
}

// Validate implements Benchmark.
func (p Preload) Validate() error {
	return errors.Join(checkGateways("gateway", p.Gateways), checkAtLeast("records", p.RecordCount, 1),
		checkAtLeast("part", p.PartIndex, 0), checkAtLeast("parts", p.PartCount, p.PartIndex+1))
}

func (p Preload) run(ctx context.Context, s *session) error {
	nodes, err := s.connectNodes(p.Gateways)
	if err != nil {
		return err
	}
	firstIndex := p.RecordCount * p.PartIndex / p.PartCount
	s.workload = load.NewWorkload(s.options.Seed)
	s.workload.Generator.SkipRecords(firstIndex)
	s.addEntries(nodes...)
	return s.preloadFullSize(ctx, p.RecordCount*(p.PartIndex+1)/p.PartCount-firstIndex)
}
