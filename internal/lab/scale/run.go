package scale

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/lab/scale/results"
	"github.com/fenwick-commons/fenwick/internal/platform/textfile"
	"github.com/fenwick-commons/fenwick/internal/platform/vfs"
)

const (
	// An interval is the least multiple of fineInterval of which a run has at most maxIntervalCount. That bounds the size of its results.
	fineInterval, maxIntervalCount = 5 * time.Second, 180
	// defaultPollRate is per second and core.
	defaultPollRate = 4
	// maxStartDelay catches a start time in milliseconds, or of the wrong day.
	maxStartDelay = time.Hour
	// maxPreparationTime bounds the work before the first interval of a process that is late.
	maxPreparationTime = 2 * time.Second
	defaultMaxPause    = 80 * time.Second
)

// Meters say what a run measures on this machine. Zero values select the defaults.
type Meters struct {
	// DiskPath is a block device or a file on one, and LinkName a network interface.
	DiskPath, LinkName string
	// PollRate bounds the requests for a status per second.
	PollRate float64
}

// run is the state of Run or Start.
type run struct {
	*Host
	plan     *results.Plan
	schedule *schedule
	recorder *recorder
	meter    machineMeter
	// nodes has every node of the host, in the order of nodeIndexes.
	nodes   []*trackedNode
	traffic *traffic
	writer  *results.Writer
}

// Start starts the host's stopped nodes, except spares, at the Unix time startAt. It measures them until all are synchronized, and fails after timeout.
// spread is that of results.Plan.
func (h *Host) Start(ctx context.Context, startAt int64, spread, timeout time.Duration, meters Meters) error {
	return h.runPlan(ctx, results.CommandStart, results.Plan{StartAt: startAt, Spread: spread, Duration: timeout, EntryCount: 1}, meters)
}

// Run applies this host's part of plan, and measures it. The end of ctx ends the run early, which is no error.
// After a crash or a power loss, another call with the same plan continues the run.
func (h *Host) Run(ctx context.Context, plan results.Plan, meters Meters) error {
	plan.MaxPause = cmp.Or(plan.MaxPause, min(defaultMaxPause, h.roster.GetDepartureTimeout()*4/5))
	return h.runPlan(ctx, results.CommandRun, plan, meters)
}

func (h *Host) runPlan(ctx context.Context, command results.Command, plan results.Plan, meters Meters) error {
	if err := validatePlan(&plan, &h.roster, h.preload); err != nil {
		return err
	}
	start := plan.GetStartTime()
	if delay := time.Until(start); delay > maxStartDelay || delay < -plan.Duration {
		return fmt.Errorf("--start-at is %d, but this machine's Unix time is %d, and the run lasts %v", plan.StartAt, time.Now().Unix(), plan.Duration)
	} else if meters.PollRate < 0 {
		return fmt.Errorf("--poll-rate is %v, expected a positive rate", meters.PollRate)
	}
	r := &run{Host: h, plan: &plan, recorder: newRecorder(start)}
	if err := errors.Join(r.openMeter(meters), r.loadSchedule()); err != nil {
		return err
	}
	header, err := r.trackNodes(command)
	if err != nil {
		return err
	}
	if r.writer, err = results.Create(h.options.OutputDirectory, header); err != nil {
		return err
	}
	h.printProgress("host %s: %d nodes; the run starts in %.1f s", h.name, len(r.nodes), time.Until(start).Seconds())
	r.prepareMeasurement(ctx)
	err = r.measure(ctx, command, cmp.Or(meters.PollRate, defaultPollRate*float64(runtime.NumCPU())))
	var outcome results.Outcome
	if err != nil {
		outcome.Violations = []string{abbreviateError(err)}
	} else if count := r.recorder.countViolations(); count > 0 {
		err = fmt.Errorf("the run is void: this host has seen %d violations", count)
	}
	return errors.Join(err, r.writer.Finish(outcome))
}

func (r *run) openMeter(meters Meters) (err error) {
	if r.meter = (machineMeter{diskPath: cmp.Or(meters.DiskPath, r.options.Directory), linkName: meters.LinkName}); meters.LinkName == "" {
		if r.meter.linkName, err = findLink(r.name); err != nil {
			return err
		}
	}
	var hasDisk bool
	if r.meter.previous, hasDisk, err = r.meter.readCounters(); err == nil && !hasDisk {
		r.printProgress("warning: %s is on no single block device, so the disk's figures will be zero; name one with --disk", r.meter.diskPath)
	}
	return err
}

// loadSchedule reads the schedule of an earlier process, because starting a spare changes what a later one would derive.
func (r *run) loadSchedule() error {
	path := r.getPath(fmt.Sprint(r.plan.StartAt, ".json"))
	if err := textfile.ReadJSON(path, &r.schedule); err == nil && !reflect.DeepEqual(r.schedule.Plan, *r.plan) {
		return fmt.Errorf("this host has had another plan with --start-at %d; repeat its flags, or choose another time", r.plan.StartAt)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	nodes, err := r.cluster.ListNodes()
	if err != nil {
		return err
	}
	var stopped, spares []int
	for _, index := range r.nodeIndexes {
		if rank := slices.IndexFunc(nodes, func(node devnet.Node) bool { return node.Name == devnet.FormatNodeName(index) }); rank < 0 {
			spares = append(spares, index)
		} else if nodes[rank].Process == devnet.ProcessStopped {
			stopped = append(stopped, index)
		}
	}
	if r.schedule, err = buildSchedule(*r.plan, &r.roster, r.index, stopped, spares); err != nil {
		return err
	}
	return textfile.WriteJSON(path, r.schedule, 0o644)
}

func (r *run) trackNodes(command results.Command) (results.Header, error) {
	header, names := r.newHeader(command), make([]string, len(r.nodeIndexes))
	for rank, index := range r.nodeIndexes {
		names[rank] = devnet.FormatNodeName(index)
	}
	descriptions, nodesErr := r.cluster.FindNodes(names...)
	records, err := r.readProcesses()
	if err := errors.Join(nodesErr, err); err != nil {
		return header, err
	}
	for rank, description := range descriptions {
		node := newTrackedNode(r.nodeIndexes[rank], description, r.recorder)
		// Another process may just have restarted a node that has no record.
		node.isReturnExpected, r.nodes = node.PID != 0 && node.PID != records[node.Name].PID, append(r.nodes, node)
	}
	r.recorder.addViolation(checkProcesses(records, descriptions))
	r.traffic = newTraffic(r)
	header.Plan, header.EventNodes, header.LosesEntries = *r.plan, r.schedule.EventNodes, r.traffic.losesEntries()
	return header, nil
}

// prepareMeasurement notes the nodes' keys and takes their first statuses, as far as there is time before the start.
func (r *run) prepareMeasurement(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, max(time.Until(r.recorder.start), maxPreparationTime))
	defer cancel()
	pollAll(ctx, r.nodes)
	if err := r.saveHeldKeys(ctx); err != nil {
		r.printProgress("warning: the audit will track fewer copies: %v", err)
	}
}

// measure runs the faults, the load and the polls, and writes the intervals.
func (r *run) measure(ctx context.Context, command results.Command, pollRate float64) error {
	start := r.recorder.start
	running, stop := context.WithDeadline(ctx, start.Add(r.plan.Duration))
	defer stop()
	var tasks sync.WaitGroup
	tasks.Go(func() { runPolls(running, r.nodes, pollRate) })
	tasks.Go(func() { r.traffic.runLoops(running) })
	for _, node := range r.nodes {
		tasks.Go(func() { r.followSchedule(running, node) })
	}
	length := fineInterval * (1 + (r.plan.Duration-1)/(maxIntervalCount*fineInterval))
	var err error
	for endAt := start; err == nil && sleepUntil(running, endAt); endAt = start.Add((time.Since(start)/length + 1) * length) {
		if err = r.writeInterval(false); endAt.Equal(start) { // The results now have what the earlier records have shown.
			err = errors.Join(err, r.saveProcesses(false))
		}
		if command == results.CommandStart && r.countUnsettled() == 0 {
			break
		}
	}
	stop()
	err = errors.Join(err, r.writeInterval(false))
	tasks.Wait()
	final, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*fineInterval)
	defer cancel()
	unsettledCount := r.countUnsettled()
	pollAll(final, r.nodes)
	if command == results.CommandStart && min(unsettledCount, r.countUnsettled()) > 0 {
		err = errors.Join(err, fmt.Errorf("%d nodes are not synchronized after %.0f s%s", r.countUnsettled(), time.Since(start).Seconds(), r.describeUnsynchronized()))
	}
	// The keys of this run must survive a power loss in the next one.
	return errors.Join(err, r.writeInterval(true), r.saveProcesses(true), vfs.SyncFilesystem(r.getPath()))
}

// countUnsettled returns the number of nodes that are to run, and are not synchronized.
func (r *run) countUnsettled() (count int) {
	for _, node := range r.nodes {
		if planned, _ := r.schedule.findState(node.index, r.plan.Duration); planned == devnet.ProcessRunning && node.getState().HasAny(results.StateStarting) {
			count++
		}
	}
	return count
}

// describeUnsynchronized returns the reason that the first unsynchronized node has given, as the end of a sentence.
func (r *run) describeUnsynchronized() string {
	for _, node := range r.nodes {
		node.mutex.Lock()
		status := node.status
		node.mutex.Unlock()
		if status != nil && status.NotSynchronizedReason != "" {
			return fmt.Sprintf(", such as %s: %s", node.Name, status.NotSynchronizedReason)
		}
	}
	return ""
}

func (r *run) writeInterval(isFinal bool) error {
	var pids []int
	for _, node := range r.nodes {
		if pid := node.addToInterval(); pid != 0 {
			pids = append(pids, pid)
		}
	}
	sampledPID := 0
	if len(pids) > 0 {
		sampledPID = pids[rand.IntN(len(pids))]
	}
	err := errors.Join(r.meter.addToInterval(r.recorder, sampledPID), r.traffic.saveAcknowledgedKeys())
	interval := r.recorder.takeInterval(time.Now())
	interval.IsFinal = isFinal
	r.printInterval(interval)
	return errors.Join(err, r.writer.WriteLine(results.Line{Interval: interval}))
}

func (r *run) printInterval(interval *results.Interval) {
	countNodes := func(condition results.State) (count int) {
		for _, node := range r.nodes {
			if state := node.getState(); state.HasAny(condition) && (condition == results.StateDown || !state.HasAny(results.StateDown)) {
				count++
			}
		}
		return count
	}
	reads, counts := results.Histogram{}, interval.Counts
	for _, part := range interval.Requests {
		if part.Kind == results.KindRead {
			reads.Merge(part.Latencies)
		}
	}
	r.printProgress("%.0f s: down %d, paused %d, silent %d, joining %d, unsynchronized %d, with surplus %d; evicted while running %d; idle %d%%; slowest read %.0f ms",
		interval.End, countNodes(results.StateDown), countNodes(results.StatePaused), countNodes(results.StateSilent), countNodes(results.StateJoining),
		countNodes(results.StateUnsynchronized), countNodes(results.StateSurplus), counts[results.RunningEvictionCount],
		100*counts[results.IdleMilliseconds]/max(counts[results.IdleMilliseconds]+counts[results.BusyMilliseconds]+counts[results.StolenMilliseconds], 1), reads.ComputeLatency(1))
	for _, violation := range interval.Violations {
		r.printProgress("violation: %s", violation)
	}
}
