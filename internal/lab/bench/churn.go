package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/server/health"
)

const (
	// MaxChurnReadMilliseconds bounds read p99 under churn.
	MaxChurnReadMilliseconds = 100
	// overloadRecordsPerNode are uploaded through random entry nodes, by more clients than the machine can serve.
	overloadRecordsPerNode = 20
	orderedClientCount     = 128
	// samplesPerHour bounds the CPU time that the nodes spend on the benchmark's requests for their status.
	samplesPerHour = 10
	// maxFullFraction leaves each group of one ring a write quorum.
	maxFullFraction = 0.25
	// After the faults, a wait lasts at most recoveryHourCount scaled hours, which is four times the promise, or minRecoveryTimeout if that is longer.
	recoveryHourCount  = 2
	minRecoveryTimeout = 4 * time.Minute
)

// Churn runs a wide cluster under continuous departures, joins and pauses.
type Churn struct {
	NodeCount, RecordCount int
	Rates                  Rates
	// Hour is the network's time scale, and Duration the real time for which faults go on.
	Hour, Duration time.Duration
	// ChurnFraction of the nodes depart in each scaled hour, and as many join or return. PausedFraction are paused at any time.
	ChurnFraction, PausedFraction float64
	// ReturningFraction of the departed nodes return with their disks. FullFraction of the nodes have no free space until the faults end.
	ReturningFraction, FullFraction float64
	// RepairDelayBytes, unless zero, is that of the network file.
	RepairDelayBytes datadir.Size
	// IdleDuration, unless zero, is the length of the two idle measurements: before and after the records are uploaded.
	IdleDuration time.Duration
	// IsCold leaves the nodes so few connections that most requests find none into their group.
	IsCold bool
	// CheckCommand, unless empty, is the command line of a history checker that follows the faults.
	CheckCommand string
	// Machines, unless nil, has the node size and the limits of emulated machines with full-size records. RecordCount and Rates may then be zero.
	Machines *FullSize
}

// Validate implements Benchmark.
func (b Churn) Validate() error {
	err := errors.Join(checkAtLeast("nodes", b.NodeCount, quorum.GroupSize+2),
		checkAtLeast("hour", b.Hour, time.Second), checkAtLeast("duration", b.Duration, time.Millisecond))
	if !b.IsEmulated() {
		err = errors.Join(err, checkAtLeast("records", b.RecordCount, 1))
	} else if b.CheckCommand != "" || b.IdleDuration != 0 {
		err = errors.Join(err, errors.New("--emulated cannot be combined with --check or --idle"))
	} else if err == nil {
		err = b.buildSetup(0).Validate()
	}
	if !(b.ChurnFraction >= 0 && b.PausedFraction >= 0 && b.ChurnFraction+b.PausedFraction <= 0.5) {
		err = errors.Join(err, fmt.Errorf("--churn is %v and --paused is %v, expected fractions that sum to at most 0.5", b.ChurnFraction, b.PausedFraction))
	}
	if !(b.ReturningFraction >= 0 && b.ReturningFraction <= 1 && b.FullFraction >= 0 && b.FullFraction <= maxFullFraction) {
		err = errors.Join(err, fmt.Errorf("--returning is %v and --full is %v, expected fractions of at most 1 and %v", b.ReturningFraction, b.FullFraction, maxFullFraction))
	}
	if b.FullFraction > 0 && b.CheckCommand != "" {
		err = errors.Join(err, errors.New("--full cannot be combined with --check, which expects every node to accept its records"))
	}
	return err
}

func (b Churn) run(ctx context.Context, s *session) error {
	if b.IsEmulated() {
		return b.runEmulated(ctx, s)
	}
	return s.runOnCluster(ctx, clusterOptions{nodeCount: b.NodeCount, hour: b.Hour, repairDelayBytes: int64(b.RepairDelayBytes), isCold: b.IsCold}, func(c *cluster) error {
		if err := c.reportStart(ctx); err != nil {
			return err
		}
		if err := b.measureIdle(ctx, c, "idle_empty_"); err != nil {
			return err
		}
		if err := b.uploadRecords(ctx, c); err != nil {
			return err
		}
		if err := c.waitUntilSteady(ctx); err != nil {
			return err
		}
		if err := b.measureIdle(ctx, c, "idle_"); err != nil {
			return err
		}
		foreground := s.newMixedTraffic(b.Rates)
		full, err := c.fillNodes(ctx, b.FullFraction)
		if err != nil {
			return err
		}
		if c.checker, err = c.startChecker(ctx, strings.Fields(b.CheckCommand), b.Hour); err != nil {
			return err
		}
		return b.measureFaults(ctx, c, foreground, full)
	})
}

// measureFaults applies foreground during the faults, and then until the surplus is gone. It gives the nodes in full their capacity back in between.
func (b Churn) measureFaults(ctx context.Context, c *cluster, foreground traffic, full []*node) error {
	s := c.session
	var lastFaultAt time.Time
	var missingReads *load.Measurement
	reads, uploads, err := s.runTraffic(ctx, "", foreground, func() error {
		_, err := c.measureUsage(ctx, "", func() (err error) {
			missingReads, err = s.readMissingKeys(ctx, "", b.getMissingReadRate(), func() error { return b.runFaults(ctx, c, full) })
			lastFaultAt = time.Now()
			return err
		})
		return err
	})
	s.report.addSlowestRequests("read", reads)
	s.report.addSlowestRequests("upload", uploads)
	s.report.promote("read_p99_ms", "upload_per_second", "upload_p99_ms", "node_cores_used")
	maxReadMilliseconds := float64(MaxChurnReadMilliseconds)
	if b.IsEmulated() {
		maxReadMilliseconds = maxFullSizeReadMilliseconds
		s.reportFullSizeReads("", reads)
	} else {
		s.report.checkLatency("read_p99_ms", maxReadMilliseconds)
	}
	if err != nil {
		return err
	}
	s.report.AddHeadline("any_read_p99_ms", reads.Combine(missingReads).ComputeLatency(0.99))
	s.report.checkLatency("any_read_p99_ms", maxReadMilliseconds)
	full = slices.DeleteFunc(full, func(current *node) bool { return !slices.Contains(c.listRunning(), current) })
	if err := c.setCapacities(ctx, full, func(int) int64 { return c.capacityBytes }); err != nil {
		return err
	}
	_, _, err = s.runTraffic(ctx, "final_", foreground, func() error { return b.measureRecovery(ctx, c, lastFaultAt) })
	if err := errors.Join(err, c.reportEvictionsOfRunningNodes()); err != nil {
		return err
	}
	_, err = s.readMissingKeys(ctx, "final_", b.getMissingReadRate(), func() error { return sleep(ctx, b.Duration/20) })
	if err := errors.Join(err, c.checker.finishLoad()); err != nil {
		return err
	}
	return b.waitForDeferredRepairs(ctx, c, lastFaultAt)
}

// waitForDeferredRepairs waits for the seventh copies that replace those of the destroyed nodes. Every eviction is over, so the longest repair delay bounds that.
func (b Churn) waitForDeferredRepairs(ctx context.Context, c *cluster, lastFaultAt time.Time) error {
	s, maxDelay := c.session, time.Duration(voting.MaxRepairDelay.Hours()*float64(b.Hour))
	timeout := maxDelay + b.getRecoveryTimeout()
	goal := fmt.Sprintf("the repair delay of up to %v has ended", maxDelay)
	if _, err := s.waitWithTimeout(ctx, timeout, goal, c.listRunning(), checkSynchronized); err != nil {
		return err
	}
	s.report.Add("final_repair_scaled_minutes", 60*time.Since(lastFaultAt).Seconds()/b.Hour.Seconds())
	return nil
}

// measureRecovery waits until the surplus is gone, and then measures the cost of the load alone.
// It fails if a node raises a possible-loss alarm, which only the authority could end.
func (b Churn) measureRecovery(ctx context.Context, c *cluster, lastFaultAt time.Time) error {
	s, nodes := c.session, c.listRunning()
	isRecovered := requireAll(checkSynchronizedOrDeferred, checkVoting, requireMemberCount(len(nodes)), checkReclaimed)
	_, err := s.waitWithTimeout(ctx, min(s.options.Timeout, b.getRecoveryTimeout()), "the surplus is reclaimed", nodes, func(current *node, status api.Status) error {
		status.Synchronized = status.Synchronized || findPossibleLoss(status) != ""
		return isRecovered(current, status)
	})
	if err != nil {
		return err
	}
	s.report.AddHeadline("final_reclaim_scaled_minutes", 60*time.Since(lastFaultAt).Seconds()/b.Hour.Seconds())
	_, err = c.measureUsage(ctx, "recovered_", func() error { return sleep(ctx, min(b.Hour/6, b.Duration/4)) })
	if err != nil {
		return err
	}
	statuses, err := getStatuses(ctx, nodes)
	alarmed := slices.DeleteFunc(statuses, func(status api.Status) bool { return findPossibleLoss(status) == "" })
	if len(alarmed) > 0 {
		return fmt.Errorf("%d of %d nodes need the authority: %s", len(alarmed), len(nodes), findPossibleLoss(alarmed[0]))
	}
	return err
}

// findPossibleLoss returns the summary of that problem, or an empty string.
func findPossibleLoss(status api.Status) string {
	for _, problem := range status.Problems {
		if problem.Code == health.CodePossibleLoss {
			return problem.Summary
		}
	}
	return ""
}

func (b Churn) getRecoveryTimeout() time.Duration {
	return max(recoveryHourCount*b.Hour, minRecoveryTimeout)
}

// checkSynchronizedOrDeferred accepts deferred cells, which are no surplus. waitForDeferredRepairs waits for their copies.
func checkSynchronizedOrDeferred(current *node, status api.Status) error {
	status.Deferred = nil
	return checkSynchronized(current, status)
}

// uploadRecords uploads most records in key order, through members of their groups, and the last ones as an overload.
func (b Churn) uploadRecords(ctx context.Context, c *cluster) error {
	s, nodes := c.session, c.listRunning()
	overloadCount := min(b.RecordCount, overloadRecordsPerNode*len(nodes))
	if orderedCount := b.RecordCount - overloadCount; orderedCount > 0 {
		if err := c.uploadInKeyOrder(ctx, orderedCount); err != nil {
			return err
		}
	}
	startedAt := time.Now()
	if err := s.preloadMixed(ctx, overloadCount); err != nil {
		return err
	}
	s.report.Add("overload_upload_per_second", float64(overloadCount)/time.Since(startedAt).Seconds())
	return nil
}

// uploadInKeyOrder uploads recordCount records of mixed sizes, each through a member of its group.
func (c *cluster) uploadInKeyOrder(ctx context.Context, recordCount int) error {
	s, nodes := c.session, c.listRunning()
	ring, gateways := buildRing(listHolders(nodes)), map[placement.Position]*node{}
	for _, current := range nodes {
		gateways[current.position] = current
	}
	s.printProgress("uploading %d records in key order", recordCount)
	startedAt := time.Now()
	err := s.workload.PreloadInKeyOrder(ctx, s.driver, min(orderedClientCount, len(nodes)), recordCount, load.DrawMixedSize, func(key record.Key) (string, *client.Client) {
		member := gateways[ring.FindGroup(key)[rand.IntN(quorum.GroupSize)]]
		return member.gateway, member.client
	})
	if err != nil {
		return fmt.Errorf("preload: %w", err)
	}
	s.report.Add("ordered_upload_per_second", float64(recordCount)/time.Since(startedAt).Seconds())
	s.driver.CloseIdle()
	return nil
}

// runFaults injects faults for Duration, and reports the highest surplus of each scaled hour. It returns with no node paused or due to return.
func (b Churn) runFaults(ctx context.Context, c *cluster, full []*node) error {
	s := c.session
	initialStatuses, err := getStatuses(ctx, c.listRunning())
	if err != nil {
		return err
	}
	processes := processStatuses{indexes: map[placement.Position]int{}}
	processes.update(initialStatuses)
	initialReadBytes, measuredFrom := c.sumEmulatedReadBytes(), time.Now()
	injector := startFaults(ctx, c, b, full)
	peakCounts := make([]float64, int(math.Ceil(b.Duration.Seconds()/b.Hour.Seconds())))
	prunedCounts := map[placement.Position]int64{} // the latest of each node, departed ones included
	printedStatuses, printedAt := initialStatuses, measuredFrom
	for startedAt, sampleIndex := time.Now(), 0; time.Since(startedAt) < b.Duration; sampleIndex++ {
		hourIndex := min(int(time.Since(startedAt)/b.Hour), len(peakCounts)-1)
		statuses := sampleStatuses(injector.ctx, c.listRunning(), min(b.Hour/samplesPerHour, b.Duration-time.Since(startedAt)))
		if injector.ctx.Err() != nil {
			break
		}
		for _, status := range statuses {
			prunedCounts[status.Position] = status.PrunedCount
		}
		processes.update(statuses)
		surplusCount := sumActivity(nil, statuses).surplusCount
		peakCounts[hourIndex] = max(peakCounts[hourIndex], surplusCount)
		if sampleIndex%2 == 0 {
			s.printProgress("scaled hour %d: %d nodes running, %d voting, %.0f surplus records; calls per node and second: %v",
				hourIndex+1, len(statuses),
				len(slices.DeleteFunc(slices.Clone(statuses), func(status api.Status) bool { return !status.Voting })), surplusCount,
				computeCallRates(printedStatuses, processes.latest, b.NodeCount, time.Since(printedAt)))
			printedStatuses, printedAt = slices.Clone(processes.latest), time.Now()
		}
	}
	s.report.addCallRates(computeCallRates(initialStatuses, processes.latest, b.NodeCount, time.Since(measuredFrom)))
	s.printProgress("ending the faults")
	err = injector.stopFaults(min(s.options.Timeout, b.getRecoveryTimeout()))
	for index, peakCount := range peakCounts {
		s.report.Add(fmt.Sprintf("hour_%d_peak_surplus_count", index+1), peakCount)
	}
	var deletionCount int64
	for _, count := range prunedCounts {
		deletionCount += count
	}
	work := sumActivity(initialStatuses, processes.latest)
	s.report.Add("moved_mb", work.movedBytes/1e6)
	s.report.Add("store_read_mb", work.storeReadBytes/1e6)
	if s.report.Add("freed_mb", work.prunedBytes/1e6); work.prunedBytes > 0 {
		s.report.AddHeadline("bytes_moved_per_byte_freed", work.movedBytes/work.prunedBytes)
		s.report.AddHeadline("store_bytes_read_per_byte_freed", work.storeReadBytes/work.prunedBytes)
		s.report.Add("bytes_proved_per_byte_freed", work.provedBytes/work.prunedBytes)
		if b.IsEmulated() {
			readBytes := c.sumEmulatedReadBytes() - initialReadBytes
			baselineBytes := 1e6 * s.report.GetFigure(baselineReadFigure) * time.Since(measuredFrom).Seconds()
			s.report.AddHeadline("bytes_read_per_byte_freed", readBytes/work.prunedBytes)
			s.report.AddHeadline("net_bytes_read_per_byte_freed", (readBytes-baselineBytes)/work.prunedBytes)
		}
	}
	s.report.Add("handshakes_per_node_second", work.handshakeCount/float64(b.NodeCount)/time.Since(measuredFrom).Seconds())
	s.report.Add("audit_count", work.auditCount)
	s.report.Add("failed_audit_count", work.failedAuditCount)
	s.report.Add("departure_count", float64(injector.departureCount.Load()))
	s.report.Add("pause_count", float64(injector.pauseCount.Load()))
	s.report.Add("longest_pause_scaled_minutes", 60*injector.longestPause.Seconds()/b.Hour.Seconds())
	s.report.AddHeadline("deletion_count", float64(deletionCount))
	return err
}

// processStatuses has the latest status of each process, because a restart resets a node's counters.
type processStatuses struct {
	latest []api.Status
	// indexes has the index in latest of each node's last process.
	indexes map[placement.Position]int
}

func (p *processStatuses) update(statuses []api.Status) {
	for _, status := range statuses {
		if index, isKnown := p.indexes[status.Position]; isKnown && status.Counters.SentBytes >= p.latest[index].Counters.SentBytes {
			p.latest[index] = status
		} else {
			p.indexes[status.Position], p.latest = len(p.latest), append(p.latest, status)
		}
	}
}

// sampleStatuses asks nodes at even intervals over duration, because a burst of requests would delay the reads.
// A node that is paused or killed meanwhile has a zero status.
func sampleStatuses(ctx context.Context, nodes []*node, duration time.Duration) []api.Status {
	statuses := make([]api.Status, len(nodes))
	_ = visitNodes(nodes, len(nodes), func(index int, current *node) error {
		err := sleep(ctx, duration*time.Duration(index+1)/time.Duration(len(nodes)))
		if err == nil {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			statuses[index], err = current.getStatus(ctx)
		}
		return err
	})
	return statuses
}

// measureIdle reports the mean cost of a node while no client and no fault disturbs the cluster.
func (b Churn) measureIdle(ctx context.Context, c *cluster, prefix string) error {
	if b.IdleDuration <= 0 {
		return nil
	}
	s, nodes := c.session, c.listRunning()
	// A store seals and sorts its last segment a few seconds after the last write.
	if err := errors.Join(sleep(ctx, b.IdleDuration/3), c.waitUntilSteady(ctx)); err != nil {
		return err
	}
	s.printProgress("measuring idle nodes for %v", b.IdleDuration)
	startedAt := time.Now()
	initialStatuses, initialError := getStatuses(ctx, nodes)
	usage, usageError := c.measureUsage(ctx, prefix, func() error { return sleep(ctx, b.IdleDuration) })
	finalStatuses, finalError := getStatuses(ctx, nodes)
	nodeCount, seconds := float64(len(nodes)), time.Since(startedAt).Seconds()
	if err := errors.Join(initialError, usageError, finalError, c.reportMemory(prefix)); err != nil {
		return err
	}
	s.report.AddHeadline(prefix+"core_percent", 100*usage.CPUSeconds/b.IdleDuration.Seconds()/nodeCount)
	s.report.AddHeadline(prefix+"sent_bytes_per_second", sumActivity(initialStatuses, finalStatuses).sentBytes/seconds/nodeCount)
	return nil
}

// reportMemory reports the memory of the running nodes, with names that start with prefix.
func (c *cluster) reportMemory(prefix string) error {
	nodes, report := c.listRunning(), c.session.report
	var resident, proportional, maxProportional float64
	err := visitNodes(nodes, 1, func(_ int, current *node) error {
		memory, err := readMemoryUsage(current.pid)
		resident, proportional, maxProportional = resident+memory.resident, proportional+memory.proportional, max(maxProportional, memory.proportional)
		return err
	})
	if err != nil {
		return err
	}
	report.Add(prefix+"rss_mib", resident/float64(len(nodes)))
	report.Add(prefix+"max_pss_mib", maxProportional)
	report.AddHeadline(prefix+"pss_mib", proportional/float64(len(nodes)))
	return nil
}
