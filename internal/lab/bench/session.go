// Package bench runs the benchmarks of docs/benchmark-method.md on real node processes, and checks that each run is valid.
package bench

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

const (
	// maxClientBytes bounds the record bytes that closed-loop clients have in flight.
	maxClientBytes = 128 << 20
	// preloadClientsPerNode keeps each node's group commits full.
	preloadClientsPerNode = 32
	maxPreloadClients     = 2048
)

// Options apply to every benchmark.
type Options struct {
	// Executable is the fenwick binary that runs the nodes.
	Executable string
	// IsOtherBuild states that Executable may reject the files that this build writes, so it must create the devnet itself.
	IsOtherBuild bool
	// Directory is the parent of the run's temporary directory, which is removed at the end unless KeepDirectory is set.
	Directory     string
	KeepDirectory bool
	// Tuning is TOML text for the nodes' [tuning] table.
	Tuning string
	// RingCount is the number of rings of a local cluster. Zero selects the default.
	RingCount int
	// Seed determines the records and the faults. Zero draws a fresh one.
	Seed uint64
	// Timeout bounds each wait for the nodes to reach a state.
	Timeout time.Duration
	// ProbeBytes is the size of each measurement of disk bandwidth.
	ProbeBytes datadir.Size
	// ProfileNodes names the nodes whose CPU is profiled during the measured phase, into ProfileDirectory.
	ProfileNodes     []string
	ProfileDirectory string
	// Token is sent to gateways that the benchmark did not start.
	Token    string
	Progress io.Writer
	// Input has the answers of a deployment's operator.
	Input io.Reader
}

// Benchmark is one workload with its sizes.
type Benchmark interface {
	// Validate rejects sizes with which the workload cannot run.
	Validate() error
	run(ctx context.Context, s *session) error
}

// Rates are open-loop requests per second.
type Rates struct{ Reads, Uploads float64 }

// session is the state of one run.
type session struct {
	options   Options
	directory string
	report    *Report
	driver    *load.HTTPDriver
	startedAt time.Time
	// workload belongs to the current cluster or deployment.
	workload      *load.Workload
	progressMutex sync.Mutex
}

// Run executes benchmark. A run that could not be completed is void, and its report gives the reason.
func Run(ctx context.Context, name string, benchmark Benchmark, options Options) (*Report, error) {
	if err := benchmark.Validate(); err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(options.Directory, "fenwick-bench-")
	if err != nil {
		return nil, err
	}
	options.Seed = cmp.Or(options.Seed, rand.Uint64())
	s := &session{
		options: options, directory: directory, startedAt: time.Now(),
		report: &Report{Benchmark: name, Seed: options.Seed}, driver: load.NewHTTPDriver(options.Token),
	}
	defer s.driver.CloseIdle()
	s.report.AddViolation(benchmark.run(ctx, s))
	if options.KeepDirectory {
		s.printProgress("kept %s", directory)
	} else if len(s.report.Violations) > 0 {
		s.keepLogs()
	}
	s.report.AddViolation(s.removeDirectory(directory))
	return s.report, nil
}

func (s *session) removeDirectory(directory string) error {
	if s.options.KeepDirectory {
		return nil
	}
	datadir.RemoveBootMarkers(directory)
	return os.RemoveAll(directory)
}

func (s *session) printProgress(format string, arguments ...any) {
	s.progressMutex.Lock()
	defer s.progressMutex.Unlock()
	fmt.Fprintf(s.options.Progress, "%6.1fs %s\n", time.Since(s.startedAt).Seconds(), fmt.Sprintf(format, arguments...))
}

// limitClients reduces clientCount so that records of recordSize bytes stay within maxClientBytes.
func limitClients(clientCount, recordSize int) int {
	return min(clientCount, maxClientBytes/recordSize)
}

// preload uploads recordCount records of about typicalSize bytes, with keys in keys.
func (s *session) preload(ctx context.Context, recordCount, typicalSize int, sizes load.SizeDistribution, keys record.RangeSet) error {
	s.printProgress("uploading %d records", recordCount)
	clientCount := limitClients(min(preloadClientsPerNode*s.workload.Entries.Len(), maxPreloadClients), typicalSize)
	measurement, err := s.workload.Preload(ctx, s.driver, clientCount, recordCount, sizes, keys)
	if err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	s.printProgress("uploaded %.0f records/s", measurement.ComputeRate())
	s.driver.CloseIdle()
	return nil
}

func (s *session) preloadMixed(ctx context.Context, recordCount int) error {
	return s.preload(ctx, recordCount, load.MeanMixedSize, load.DrawMixedSize, record.RangeSet{record.FullRange})
}

func (s *session) preloadFixed(ctx context.Context, recordCount, recordSize int) error {
	return s.preload(ctx, recordCount, recordSize, load.NewFixedSize(recordSize), record.RangeSet{record.FullRange})
}

// traffic is the foreground load of one phase.
type traffic struct {
	rates     Rates
	sizes     load.SizeDistribution
	selectKey load.Selector
	// readSizes, unless nil, has the size of each record that selectKey chooses.
	readSizes map[record.Key]int
	// observeUpload, unless nil, receives the outcome of each upload that is sent.
	observeUpload func(latency time.Duration, err error)
}

// newMixedTraffic returns uploads of mixed sizes, and skewed reads of the records acknowledged so far.
func (s *session) newMixedTraffic(rates Rates) traffic {
	return traffic{rates: rates, sizes: load.DrawMixedSize, selectKey: load.NewSkewedSelector(s.workload.Ledger.ListEntries())}
}

// runTraffic applies open-loop load while phase runs, and reports it with names that start with prefix.
func (s *session) runTraffic(ctx context.Context, prefix string, foreground traffic, phase func() error) (reads, uploads *load.Measurement, err error) {
	reads, uploads, err = s.applyTraffic(ctx, foreground, phase)
	s.reportTraffic(prefix, reads, uploads)
	return reads, uploads, err
}

// applyTraffic is runTraffic without a report.
func (s *session) applyTraffic(ctx context.Context, foreground traffic, phase func() error) (reads, uploads *load.Measurement, err error) {
	ctx, cancel := context.WithCancel(ctx)
	var loops sync.WaitGroup
	loops.Go(func() {
		reads = load.RunSizedOpenLoop(ctx, foreground.rates.Reads, func() (int, error) {
			key := foreground.selectKey()
			return foreground.readSizes[key], s.workload.ReadRecord(s.driver, key)
		})
	})
	loops.Go(func() {
		upload := s.workload.NewUpload(s.driver, foreground.sizes)
		uploads = load.RunOpenLoop(ctx, foreground.rates.Uploads, func() error {
			startedAt := time.Now()
			err := upload()
			if foreground.observeUpload != nil {
				foreground.observeUpload(time.Since(startedAt), err)
			}
			return err
		})
	})
	err = phase()
	cancel()
	loops.Wait()
	return reads, uploads, err
}

func (s *session) reportTraffic(prefix string, reads, uploads *load.Measurement) {
	s.reportMeasurement(prefix+"read", reads)
	s.reportMeasurement(prefix+"upload", uploads)
	s.report.Add(prefix+"generator_delay_p99_ms", max(reads.ComputeStartDelay(0.99), uploads.ComputeStartDelay(0.99)))
}

func (s *session) reportMeasurement(prefix string, measurement *load.Measurement) {
	s.report.AddMeasurement(prefix, measurement)
	if measurement.ErrorCount > 0 {
		s.printProgress("%s: %d of %d requests failed, first: %v", prefix, measurement.ErrorCount, measurement.GetRequestCount(), measurement.FirstError)
	}
}

// sleep returns the cause if ctx ends before duration has passed.
func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(duration):
		return nil
	}
}

// checkAtLeast is for Validate methods. name is the flag that sets value.
func checkAtLeast[Number ~int | ~int64 | ~float64](name string, value, minimum Number) error {
	if value >= minimum {
		return nil
	}
	return fmt.Errorf("--%s is %v, expected at least %v", name, value, minimum)
}

// checkAtMost is checkAtLeast for an upper limit.
func checkAtMost[Number ~int | ~int64 | ~float64](name string, value, maximum Number) error {
	if value <= maximum {
		return nil
	}
	return fmt.Errorf("--%s is %v, expected at most %v", name, value, maximum)
}

// checkRecordSize requires enough bytes for random records to be distinct.
func checkRecordSize(size datadir.Size) error {
	if size < 16 || size > record.MaxSize {
		return fmt.Errorf("--size is %v, expected 16 B to %v", size, datadir.Size(record.MaxSize))
	}
	return nil
}
