package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
)

// computeCapacityBytes returns a quota for each of nodeCount nodes that no benchmark runs into.
// It shrinks with the count because a node preallocates a thousandth of its capacity.
func computeCapacityBytes(nodeCount int) int64 { return max(2<<30, 512<<30/int64(nodeCount)) }

type clusterOptions struct {
	nodeCount int
	hour      time.Duration
	// repairDelayBytes, unless zero, is that of the network file.
	repairDelayBytes int64
	// holdFile, unless empty, becomes the nodes' prune.hold_file.
	holdFile string
	// isCold gives the nodes one ring and the limit of computeColdConnectionLimit.
	isCold bool
}

// processControl is what a cluster uses of a devnet.Cluster.
type processControl interface {
	ListNodes() ([]devnet.Node, error)
	FindNodes(names ...string) ([]devnet.Node, error)
	Add(ctx context.Context, options devnet.AddOptions) ([]devnet.Node, error)
	Restart(ctx context.Context, options devnet.RestartOptions, names ...string) error
	Kill(names ...string) error
	Pause(names ...string) error
	Resume(names ...string) error
	GetNetworkPath() string
}

// cluster is a local network of node processes. Its methods keep the workload's entry nodes to those that run.
type cluster struct {
	session *session
	devnet  processControl
	// capacityBytes is the quota of a node that is not full.
	capacityBytes int64
	// machines is nil unless the nodes run on emulated machines, and observer unless it follows the copies.
	machines machines
	observer *copyObserver
	// checker is nil unless a history checker follows the faults.
	checker *historyChecker

	mutex  sync.Mutex // protects the fields below, and the pid of each node
	nodes  []*node
	states map[*node]devnet.ProcessState
	// killedUsage is what killed processes had consumed.
	killedUsage ProcessUsage
	// killed has each node that was ever stopped.
	killed []*node
}

// runOnCluster starts a cluster with a new workload, calls measure, verifies the final state, and removes the cluster.
func (s *session) runOnCluster(ctx context.Context, options clusterOptions, measure func(c *cluster) error) (err error) {
	tuning, err := addHoldFile(s.options.Tuning, options.holdFile)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp(s.directory, "cluster-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.saveLogs(directory), s.removeDirectory(directory)) }()
	s.printProgress("starting %d nodes in %s", options.nodeCount, directory)
	startContext, cancel := context.WithTimeout(ctx, s.options.Timeout)
	defer cancel()
	devnetOptions := devnet.Options{
		Directory: directory, NodeCount: options.nodeCount, Hour: options.hour, RingCount: s.options.RingCount, RepairDelayBytes: options.repairDelayBytes,
		NodeOptions: devnet.NodeOptions{CapacityBytes: computeCapacityBytes(options.nodeCount), Binary: s.options.Executable, Tuning: tuning},
	}
	if options.isCold {
		devnetOptions.RingCount, devnetOptions.MaxConnections = 1, computeColdConnectionLimit(options.nodeCount)
		s.report.Add("max_connections", float64(devnetOptions.MaxConnections))
	}
	processes, err := s.startDevnet(startContext, devnetOptions)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, processes.Down()) }()
	var started *cluster
	err = s.runOnProcesses(ctx, processes, func(c *cluster) error {
		started, c.capacityBytes = c, computeCapacityBytes(options.nodeCount)
		return measure(c)
	})
	if err != nil && started != nil {
		err = errors.Join(err, describeExits(started.listNodes(devnet.ProcessRunning, devnet.ProcessPaused)))
	}
	return err
}

// runOnProcesses calls measure with a new workload for the running nodes of processes, and verifies the final state.
func (s *session) runOnProcesses(ctx context.Context, processes processControl, measure func(c *cluster) error) (err error) {
	c := &cluster{session: s, devnet: processes, states: map[*node]devnet.ProcessState{}}
	defer func() { err = errors.Join(err, s.workload.CheckAnswers()) }()
	defer func() { err = errors.Join(err, c.checker.waitForVerdict()) }()
	defer s.driver.CloseIdle()
	s.workload = load.NewWorkload(s.options.Seed)
	descriptions, err := c.devnet.ListNodes()
	founders, err := c.registerNodes(descriptions, err)
	if err != nil {
		return err
	}
	s.addEntries(founders...)
	if err := measure(c); err != nil {
		return err
	}
	return c.verifyFinalState(ctx)
}

func addHoldFile(tuning, holdFile string) (string, error) {
	var document map[string]any
	if err := toml.Unmarshal([]byte(tuning), &document); err != nil {
		return "", fmt.Errorf("parse --tuning: %w", err)
	}
	if holdFile == "" {
		return tuning, nil
	}
	if table, ok := document["prune"].(map[string]any); ok && table["hold_file"] != nil {
		return "", errors.New("--tuning sets prune.hold_file, which this benchmark uses itself")
	}
	return fmt.Sprintf("prune.hold_file = %q\n%s", holdFile, tuning), nil
}

func (s *session) addEntries(nodes ...*node) {
	for _, current := range nodes {
		s.workload.Entries.Add(current.gateway)
	}
}

// registerNodes takes the results of a devnet call that returns running nodes.
func (c *cluster) registerNodes(descriptions []devnet.Node, err error) ([]*node, error) {
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	firstIndex := len(c.nodes)
	for _, description := range descriptions {
		gatewayClient, err := client.New(description.Gateway, client.WithToken(description.Token), client.WithRetries(0))
		if err != nil {
			return nil, err
		}
		added := &node{
			name: description.Name, gateway: description.Gateway, client: gatewayClient, position: description.Position, prefixes: description.RingPositions.GetPrefixes(),
			dataDirectory: description.DataDirectory, profiler: description.Profiler, pid: description.PID, logPath: description.LogFile,
		}
		c.nodes, c.states[added] = append(c.nodes, added), devnet.ProcessRunning
	}
	return slices.Clone(c.nodes[firstIndex:]), nil
}

// addNodes starts one node per holder, or one node at a balanced position if there is none. They are not yet entry nodes.
func (c *cluster) addNodes(ctx context.Context, holders []placement.Holder) ([]*node, error) {
	var options devnet.AddOptions
	for _, holder := range holders {
		options.Positions, options.Prefixes = append(options.Positions, holder.Position), append(options.Prefixes, holder.Prefixes)
	}
	return c.registerNodes(c.devnet.Add(ctx, options))
}

func (c *cluster) listNodes(states ...devnet.ProcessState) []*node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(c.nodes), func(current *node) bool { return !slices.Contains(states, c.states[current]) })
}

func (c *cluster) listRunning() []*node { return c.listNodes(devnet.ProcessRunning) }

// changeState records state for nodes, calls apply with their names, and first drains their requests unless they are to run.
func (c *cluster) changeState(nodes []*node, state devnet.ProcessState, apply func(names ...string) error) error {
	if len(nodes) == 0 {
		return nil
	}
	for _, current := range nodes {
		if state != devnet.ProcessRunning {
			c.session.workload.Entries.Remove(current.gateway)
		}
		c.setState(current, state)
	}
	return apply(listNames(nodes)...)
}

func (c *cluster) setState(current *node, state devnet.ProcessState) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if state == devnet.ProcessStopped {
		usage, _ := ReadProcessUsage([]int{current.pid}) // a process that has already exited is noticed by waitUntil
		c.killedUsage, current.pid = c.killedUsage.add(usage, 1), 0
		c.killed = append(c.killed, current)
	}
	c.states[current] = state
}

func (c *cluster) listKilled() []*node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.killed)
}

func (c *cluster) getStates() map[*node]devnet.ProcessState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return maps.Clone(c.states)
}

func listNames(nodes []*node) (names []string) {
	for _, current := range nodes {
		names = append(names, current.name)
	}
	return names
}

func (c *cluster) pauseNodes(nodes ...*node) error {
	return c.changeState(nodes, devnet.ProcessPaused, c.devnet.Pause)
}

func (c *cluster) resumeNodes(nodes ...*node) error {
	return c.changeState(nodes, devnet.ProcessRunning, c.devnet.Resume)
}

func (c *cluster) killNodes(nodes ...*node) error {
	return c.changeState(nodes, devnet.ProcessStopped, c.devnet.Kill)
}

// restartNodes starts killed nodes on their directories, and returns when their gateways answer.
func (c *cluster) restartNodes(ctx context.Context, nodes ...*node) error {
	return c.restartWithOptions(ctx, devnet.RestartOptions{}, nodes...)
}

func (c *cluster) restartWithOptions(ctx context.Context, options devnet.RestartOptions, nodes ...*node) error {
	return c.changeState(nodes, devnet.ProcessRunning, func(names ...string) error {
		if err := c.devnet.Restart(ctx, options, names...); err != nil {
			return err
		}
		return c.updateProcessIDs(nodes)
	})
}

func (c *cluster) updateProcessIDs(nodes []*node) error {
	names := listNames(nodes)
	descriptions, err := c.devnet.FindNodes(names...)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, description := range descriptions {
		updated := nodes[slices.Index(names, description.Name)]
		updated.pid, updated.logPath = description.PID, description.LogFile
	}
	return err
}

// waitUntilSteady waits until every acknowledged record is on exactly its group and the stores are idle, and notes the copies.
func (c *cluster) waitUntilSteady(ctx context.Context) error {
	nodes := c.listRunning()
	expected, err := c.session.waitUntilPlaced(ctx, nodes, listHolders(nodes))
	if err == nil {
		expected.noteCopies(&c.session.workload.Ledger)
	}
	return err
}

func (c *cluster) readUsage() (ProcessUsage, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var pids []int
	for _, current := range c.nodes {
		if current.pid != 0 {
			pids = append(pids, current.pid)
		}
	}
	usage, err := ReadProcessUsage(pids)
	return usage.add(c.killedUsage, 1), err
}

// measureUsage reports what all nodes consume while phase runs, with names that start with prefix, and profiles the chosen nodes.
func (c *cluster) measureUsage(ctx context.Context, prefix string, phase func() error) (ProcessUsage, error) {
	before, err := c.readUsage()
	if err != nil {
		return before, err
	}
	stopProfiles := c.startProfiles(ctx, prefix)
	startedAt, generatorSeconds := time.Now(), GetOwnCPUSeconds()
	phaseError := phase()
	after, err := c.readUsage()
	usage, seconds, report := after.add(before, -1), time.Since(startedAt).Seconds(), c.session.report
	if err == nil {
		report.Add(prefix+"node_cpu_seconds", usage.CPUSeconds)
		report.Add(prefix+"node_cores_used", usage.CPUSeconds/seconds)
		report.Add(prefix+"generator_cores_used", (GetOwnCPUSeconds()-generatorSeconds)/seconds)
		report.Add(prefix+"disk_read_mb", usage.DiskReadBytes/1e6)
		report.Add(prefix+"disk_written_mb", usage.DiskWrittenBytes/1e6)
	}
	return usage, errors.Join(phaseError, err, stopProfiles())
}
