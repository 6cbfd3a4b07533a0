package checker

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// The layout of a run's directory.
const (
	HistoryFileName     = "history.jsonl"
	DisksDirectoryName  = "disks"
	DevnetDirectoryName = "devnet"
	// NetworkFileName is the copy that Follow makes.
	NetworkFileName = "network.json"
)

// localClockSkew covers the rounding of logged times, since all processes of a run share one clock.
const localClockSkew = 2 * time.Millisecond

// ErrVolumesUnavailable reports that a scenario needs loop devices, which this machine or user may not mount.
var ErrVolumesUnavailable = errors.New("scenario needs to mount ext4 loop devices")

// harness runs one scenario on a local cluster.
type harness struct {
	scenario  Scenario
	header    Header
	directory string
	logger    *log.Logger
	// binary is the one under test. That of devnet differs until an upgrade.
	binary   string
	devnet   devnet
	pool     *pool
	roster   *roster
	recorder *recorder
	workload *workload
	observer *observer

	// networkMutex is held while a partition or cut is in effect, because a devnet has one at a time.
	networkMutex sync.Mutex
	// addMutex is held while nodes are added, so that each new node belongs to one fault.
	addMutex sync.Mutex
	// recoveries are the tasks that wait for nodes to vote again or to exit. recoveryContext ends them.
	recoveries      sync.WaitGroup
	recoveryContext context.Context
	lastFaultAt     atomic.Pointer[time.Time]

	mutex   sync.Mutex // protects the fields below
	leavers []process
	volumes []*volume
	// replacedDisks has the nodes that were given an empty or an old disk.
	replacedDisks []Hash
}

// Run executes scenario with the fenwick binary, keeps all evidence in directory, and judges it.
// It logs the fault timeline as it unfolds, and stops every node before it returns.
func Run(ctx context.Context, scenario Scenario, binary, directory string, logger *log.Logger) (*Report, error) {
	if err := scenario.validateFields(); err != nil {
		return nil, err
	}
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	h := &harness{
		scenario: scenario, header: Header{Seed: scenario.Seed, Hour: scenario.Hour.Duration, FullSize: scenario.FullSize}, directory: directory, logger: logger,
		binary: binary, devnet: devnet{binary, filepath.Join(directory, DevnetDirectoryName)}, roster: &roster{},
	}
	if slices.Contains(scenario.listKinds(), kindUpgrade) {
		if err := h.prepareUpgrade(); err != nil {
			return nil, err
		}
	}
	var mountErr error
	namesVolumes := slices.ContainsFunc(scenario.listKinds(), func(name string) bool { return faultKinds[name].needsVolume })
	if namesVolumes || scenario.Random.Duration.Duration > 0 && len(scenario.Random.Kinds) == 0 {
		if mountErr = probeVolumes(ctx, directory); mountErr != nil && namesVolumes {
			return nil, fmt.Errorf("%w: %w", ErrVolumesUnavailable, mountErr)
		} else if mountErr != nil {
			logger.Printf("drawing no faults that need a loop device: %v", mountErr)
		}
	}
	historyPath := filepath.Join(directory, HistoryFileName)
	if h.recorder, err = createRecorder(historyPath, h.header); err != nil {
		return nil, err
	}
	client := newGatewayClient("")
	h.workload = newWorkload(client, h.roster, h.recorder, h.header)
	h.observer = &observer{client: client, roster: h.roster, recorder: h.recorder, allowsDeferral: h.scenario.RepairDelayBytes != ""}
	err = h.executeScenario(ctx, scenario.drawFaults(mountErr == nil))
	if err = errors.Join(err, h.stopCluster(context.WithoutCancel(ctx)), h.recorder.Close()); err != nil {
		return nil, err
	}
	return Verify(historyPath, filepath.Join(h.devnet.directory, "network.json"), filepath.Join(directory, DisksDirectoryName), localClockSkew)
}

func (h *harness) executeScenario(ctx context.Context, drawn []FaultSpec) error {
	if err := h.startCluster(ctx); err != nil {
		return err
	}
	stopObserver := startTask(func(stop <-chan struct{}) { h.observer.pollNodes(ctx, stop) })
	defer stopObserver()
	if err := h.workload.preloadRecords(ctx, h.scenario.Load.PreloadCount); err != nil {
		return err
	}
	h.logger.Printf("saved %d records", len(h.workload.listSaved()))
	if h.scenario.Capacity != "" && !h.workload.hasFilledGroup.Load() {
		h.recordIncident(ctx, fmt.Errorf("no preload write got status 507 at capacity %s", h.scenario.Capacity))
	}
	stopWrites, stopReads := h.workload.startTraffic(ctx, h.scenario.Load)
	defer stopReads()
	defer stopWrites()

	var cancelRecoveries context.CancelFunc
	h.recoveryContext, cancelRecoveries = context.WithCancel(ctx)
	stopRecoveries := func() { cancelRecoveries(); h.recoveries.Wait() }
	defer stopRecoveries()
	h.injectFaults(ctx, drawn)
	if h.observer.allowsDeferral && !h.observer.hasSeenDeferral.Load() {
		h.recordIncident(ctx, fmt.Errorf("no node deferred a repair at repair_delay_bytes %s", h.scenario.RepairDelayBytes))
	}
	// Waiting for the last replies must not extend the time that P6 allows.
	writesEnded := make(chan struct{})
	go func() { stopWrites(); close(writesEnded) }()
	select {
	case <-writesEnded:
	case <-time.After(time.Until(h.lastFaultAt.Load().Add(h.header.getReclaimTimeout()))):
	}
	settlement, err := h.waitUntilSettled(ctx)
	if err != nil {
		return err
	}
	stopRecoveries()
	go stopReads() // the deferred call waits for the replies
	return h.inspectCluster(ctx, settlement)
}

func (h *harness) startCluster(ctx context.Context) error {
	arguments := []string{"--nodes", strconv.Itoa(h.scenario.NodeCount), "--hour", h.scenario.Hour.String()}
	if h.scenario.Capacity != "" {
		arguments = append(arguments, "--capacity", h.scenario.Capacity)
	}
	if h.scenario.RingCount != 0 {
		arguments = append(arguments, "--rings", strconv.Itoa(h.scenario.RingCount))
	}
	if h.scenario.RepairDelayBytes != "" {
		arguments = append(arguments, "--repair-delay-bytes", h.scenario.RepairDelayBytes)
	}
	if _, err := h.devnet.runSubcommand(ctx, "up", arguments...); err != nil {
		return err
	}
	founders, err := h.devnet.listProcesses(ctx)
	h.pool = newPool(founders)
	for _, node := range founders {
		h.recorder.appendEvent(event{Node: node.describeNode(time.Time{})})
		h.roster.addGateway(node.getGateway())
	}
	if h.scenario.Capacity != "" {
		h.recorder.appendEvent(event{Fault: &Fault{Interval: Interval{time.Now(), endOfTime}, Kind: "quota", Effect: EffectFull, Nodes: listPositions(founders)}})
	}
	h.logger.Printf("started %d nodes in %s", len(founders), h.devnet.directory)
	return err
}

// stopCluster ends all nodes, unmounts all volumes and copies each node's log to the disks directory.
func (h *harness) stopCluster(ctx context.Context) error {
	_, err := h.devnet.runSubcommand(ctx, "down")
	for _, mounted := range h.volumes {
		err = errors.Join(err, mounted.restoreDirectory(ctx))
	}
	nodes, listErr := h.devnet.listProcesses(ctx)
	for _, node := range nodes {
		err = errors.Join(err, h.archiveLog(node))
		_ = os.Remove("/dev/shm/fenwick-" + node.PublicKey.Hex()) // Only a clean stop leaves this file, for a start that will not come.
	}
	return errors.Join(err, listErr)
}

// archiveLog copies the node's prune log as it is now, so that it outlives a fault that destroys the disk.
func (h *harness) archiveLog(node process) error {
	source := filepath.Join(node.DataDirectory, logDirectoryName)
	if _, err := os.Stat(source); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	name := fmt.Sprintf("%s.%d", logDirectoryName, time.Now().UnixNano())
	return os.CopyFS(filepath.Join(h.directory, DisksDirectoryName, node.Position.Hex(), name), os.DirFS(source))
}

func (h *harness) recordIncident(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		h.logger.Printf("incident: %v", err)
		h.recorder.appendEvent(event{Incident: &Incident{Time: time.Now(), Text: err.Error()}})
	}
}

// restartReclaimTimer notes that a fault has just ended, from when P6 counts.
func (h *harness) restartReclaimTimer() { h.lastFaultAt.Store(new(time.Now())) }

// injectFaults runs the scripted and the drawn faults, each in its own task, and returns when all have ended.
func (h *harness) injectFaults(ctx context.Context, drawn []FaultSpec) {
	start := time.Now()
	h.restartReclaimTimer()
	var running sync.WaitGroup
	for index, spec := range slices.Concat(h.scenario.Faults, drawn) {
		running.Go(func() {
			if sleepContext(ctx, time.Until(start.Add(spec.At.Duration))) != nil {
				return
			}
			fault := &injection{harness: h, spec: spec, isDrawn: index >= len(h.scenario.Faults), random: rand.New(rand.NewPCG(h.scenario.Seed, uint64(index)+3))}
			if err := fault.executeFault(ctx); err != nil {
				h.recordIncident(ctx, fmt.Errorf("%s %v: %w", spec.Kind, listProcessNames(fault.nodes), err))
			}
		})
	}
	running.Wait()
}
