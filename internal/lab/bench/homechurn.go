package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

const (
	maxChurnBaseline = 30 * time.Second
	// targetNodeBytes is the data on a node of the target network.
	targetNodeBytes = 1.1e12
	// scaledUploadsPerNode replaces uploadsPerNode, with which a store of 100 MB would grow ninefold in 24 minutes.
	scaledUploadsPerNode = 0.01
	// scaledReadsPerNode replaces readsPerNode, so that 200 machines fit 20 cores.
	scaledReadsPerNode = 0.25
	// scaledMissingReadsPerSecond replaces missingReadsPerSecond for the same reason.
	scaledMissingReadsPerSecond = 2
	// The FUSE server of each disk pools buffers for every Go processor and request size. Without these limits, 224 disks take over 45 GB.
	maxEmulatorThreadCount                 = 8
	emulatorBytesPerHost, minEmulatorBytes = 64 << 20, 2 << 30
)

// IsEmulated reports whether the nodes hold full-size records on emulated machines.
func (b Churn) IsEmulated() bool { return b.Machines != nil }

// buildSetup returns Machines with the sizes of b. The default repair delay is that of the target network in scaled hours.
func (b Churn) buildSetup(ringCount int) FullSize {
	setup := *b.Machines
	setup.NodeCount, setup.RecordCount, setup.Hour, setup.BaselineDuration = b.NodeCount, b.RecordCount, b.Hour, min(b.Duration, maxChurnBaseline)
	setup.Rates = Rates{Reads: cmp.Or(b.Rates.Reads, scaledReadsPerNode*float64(b.NodeCount)), Uploads: cmp.Or(b.Rates.Uploads, scaledUploadsPerNode*float64(b.NodeCount))}
	repairDelayBytes := cmp.Or(int64(b.RepairDelayBytes), int64(float64(setup.computeNodeBytes())*identity.DefaultRepairDelayBytes/targetNodeBytes))
	setup.NetworkFlags = []string{fmt.Sprintf("--repair-delay-bytes=%dB", repairDelayBytes)}
	if ringCount != 0 {
		setup.NetworkFlags = append(setup.NetworkFlags, fmt.Sprintf("--rings=%d", ringCount))
	}
	return setup
}

// limitEmulator bounds the threads and the memory of this process, which emulates hostCount machines, until restore is called.
func limitEmulator(hostCount int) (restore func()) {
	threadCount := runtime.GOMAXPROCS(min(runtime.NumCPU(), maxEmulatorThreadCount))
	memoryLimit := debug.SetMemoryLimit(max(int64(hostCount)*emulatorBytesPerHost, minEmulatorBytes))
	return func() {
		runtime.GOMAXPROCS(threadCount)
		debug.SetMemoryLimit(memoryLimit)
	}
}

// runEmulated measures the faults on emulated machines, and follows every copy meanwhile.
func (b Churn) runEmulated(ctx context.Context, s *session) error {
	defer limitEmulator(b.NodeCount)()
	setup := b.buildSetup(s.options.RingCount)
	departureCount := b.countDepartures()
	return s.runOnEmulatedCluster(ctx, setup, departureCount-b.countReturns(departureCount), func(c *cluster) error {
		full, err := c.fillNodes(ctx, b.FullFraction)
		if err != nil {
			return err
		}
		if c.observer, err = c.startObserver(ctx, b.Hour, full); err != nil {
			return err
		}
		err = b.measureFaults(ctx, c, s.newFullSizeTraffic(setup.getRates()), full)
		// The nodes have freed everything by now, unless the run has failed.
		ctx, cancel := context.WithTimeout(ctx, 10*idleObservationInterval)
		defer cancel()
		err = errors.Join(err, c.observer.stopObserving(ctx))
		c.observer.tracker.reportCopies(s.report, setup.computeNodeBytes(), b.Hour/2)
		return err
	})
}

func (b Churn) getMissingReadRate() float64 {
	if b.IsEmulated() {
		return scaledMissingReadsPerSecond
	}
	return missingReadsPerSecond
}

// countDepartures returns the number of nodes that are killed in Duration.
func (b Churn) countDepartures() int {
	return int(math.Ceil(b.ChurnFraction * float64(b.NodeCount) * b.Duration.Seconds() / b.Hour.Seconds()))
}

// countReturns returns how many of the first departureCount departures are followed by a return.
func (b Churn) countReturns(departureCount int) int {
	return int(float64(departureCount) * b.ReturningFraction)
}
