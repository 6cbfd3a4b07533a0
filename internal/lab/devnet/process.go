package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/shirou/gopsutil/v4/mem"
	"github.com/shirou/gopsutil/v4/process"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// parallelism bounds the nodes that one call works on at a time.
	parallelism = 32
	// signalTimeout is how long a signal may take to have its effect. SIGKILL waits for a running fsync.
	signalTimeout = time.Minute
	// terminationTimeout is the time from SIGTERM to SIGKILL.
	terminationTimeout = 10 * time.Second
	// Go's monitor thread wakes every 20 µs plus the timer slack while another thread of its process runs or waits for a core,
	// so a short shortage of cores prolongs itself. defaultTimerSlack is that of deploy/fenwick.service. See journal/decisions/churn-cost.md.
	defaultTimerSlack = 250 * time.Microsecond
	// minProcessorCount leaves a Go processor for reads while the kernel has preempted the threads of bulk transfers.
	minProcessorCount = 5
	// Above maxNodesPerCore, nodes get the crowded values.
	maxNodesPerCore       = 8
	crowdedTimerSlack     = 4 * time.Millisecond
	crowdedProcessorCount = 2
	// Above maxThreadedNodesPerCore, a node gets GOMAXPROCS=1.
	maxThreadedNodesPerCore = 24
	// crowdedNiceValue keeps clients on the same machine, such as a load generator, from queueing behind thousands of threads.
	crowdedNiceValue = 10
	// Crowded nodes share two thirds of the memory, because each would take over 100 MiB under load. With less than
	// minMemoryLimitBytes, and memoryLimitBytesPerMember for each founder, they would only collect garbage.
	minMemoryLimitBytes       = 48 << 20
	memoryLimitBytesPerMember = 1 << 10
)

func (c *Cluster) getLogPath(name string) string { return c.getPath("logs", name+".log") }
func (c *Cluster) getPIDPath(name string) string { return c.getPath("run", name+".pid") }

// inspectProcess returns the process id and state of a local node. The process inherited an exclusive lock on its
// pid file, which the kernel releases at exit, so neither a zombie nor a reused process id is taken for the node.
func (c *Cluster) inspectProcess(name string) (int, ProcessState) {
	file, err := os.Open(c.getPIDPath(name))
	if err != nil {
		return 0, ProcessStopped
	}
	defer file.Close()
	var pid int32
	if _, err := fmt.Fscan(file, &pid); err != nil || unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB) == nil {
		return 0, ProcessStopped
	}
	if states, _ := (&process.Process{Pid: pid}).Status(); slices.Contains(states, process.Stop) {
		return int(pid), ProcessPaused
	}
	return int(pid), ProcessRunning
}

// spawnNodes starts a process with flags for each of entries that has none, evenly spaced over spread. The caller holds the cluster's lock.
func (c *Cluster) spawnNodes(ctx context.Context, state *manifest, entries []*entry, spread time.Duration, flags ...string) error {
	if err := errors.Join(os.MkdirAll(c.getPath("logs"), 0o755), os.MkdirAll(c.getPath("run"), 0o755)); err != nil {
		return err
	}
	// Every scheduler thread costs memory and idle spinning, and the nodes share the cores.
	nodeCount := max(1, len(state.listLocalEntries(false)))
	threadCount, timerSlack := min(runtime.NumCPU(), max(minProcessorCount, 2*runtime.NumCPU()/nodeCount)), defaultTimerSlack
	memoryLimit, isCrowded := "off", nodeCount > maxNodesPerCore*runtime.NumCPU()
	if isCrowded {
		memory, err := mem.VirtualMemory()
		if err != nil {
			return err
		}
		threadCount, timerSlack = crowdedProcessorCount, crowdedTimerSlack
		if nodeCount > maxThreadedNodesPerCore*runtime.NumCPU() {
			threadCount = 1
		}
		memoryLimit = strconv.FormatUint(max(memory.Total*2/3/uint64(nodeCount), state.getMinMemoryLimit()), 10)
	}
	// Heap sampling costs memory, and a node without a profiler has none. Another GODEBUG in the environment turns it on.
	buildEnvironment := func(node *entry) []string {
		settings := []string{"GOMAXPROCS=" + strconv.Itoa(threadCount), "GOMEMLIMIT=" + memoryLimit, "GODEBUG=memprofilerate=0"}
		if state.hasRoleInLargeNetwork(node) {
			settings = append(settings, "GOMAXPROCS="+strconv.Itoa(max(threadCount, crowdedProcessorCount)), "GOMEMLIMIT=off")
		}
		return append(settings, os.Environ()...)
	}
	// Nodes that are added later get the priority of the founders, which would otherwise starve them.
	isNiced := state.HostFounderCount > maxNodesPerCore*runtime.NumCPU()
	startedAt := time.Now()
	return runParallel(entries, func(node *entry) error {
		if _, processState := c.inspectProcess(node.Name); processState != ProcessStopped {
			return nil
		}
		if spread > 0 {
			select {
			case <-ctx.Done():
				return fmt.Errorf("start %s: %w", node.Name, context.Cause(ctx))
			case <-time.After(spread*time.Duration(slices.Index(entries, node))/time.Duration(len(entries)) - time.Since(startedAt)):
			}
		}
		if err := c.addTrustSetting(node); err != nil {
			return fmt.Errorf("configure %s: %w", node.Name, err)
		}
		if err := c.spawnNode(node, flags, buildEnvironment(node), timerSlack, isNiced); err != nil {
			return fmt.Errorf("start %s: %w", node.Name, err)
		}
		return nil
	})
}

func (m *manifest) getMinMemoryLimit() uint64 {
	if m.Roster == nil {
		return minMemoryLimitBytes
	}
	return minMemoryLimitBytes + memoryLimitBytesPerMember*uint64(m.Roster.FounderCount)
}

// hasRoleInLargeNetwork reports whether node does work for every member, and so needs more than its share of the machine.
func (m *manifest) hasRoleInLargeNetwork(node *entry) bool {
	for index := 0; m.IsDerived && HasRole(index); index++ {
		if node.Name == FormatNodeName(index) {
			return true
		}
	}
	return false
}

func (c *Cluster) spawnNode(node *entry, flags, environment []string, timerSlack time.Duration, isNiced bool) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	logFile, err := os.OpenFile(c.getLogPath(node.Name), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	pidFile, err := os.CreateTemp(c.getPath("run"), ".pid")
	if err != nil {
		return err
	}
	waitForExit := func() {}
	// The node counts as running until its log has the exit status, because this process shares the lock.
	defer func() {
		go func() {
			waitForExit()
			_ = pidFile.Close()
		}()
	}()
	if err := unix.Flock(int(pidFile.Fd()), unix.LOCK_EX); err != nil {
		return err
	}
	command := exec.Command(cmp.Or(node.Binary, executable), append([]string{"node", "--data-dir", c.getPath(node.Name)}, flags...)...)
	command.Env = slices.Concat(environment, node.Environment)
	command.Stdout, command.Stderr, command.ExtraFiles = logFile, logFile, []*os.File{pidFile}
	// Linux shares the cores equally among sessions, and applies nice values only within one.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: !isNiced, Setpgid: isNiced}
	if err := startWithTimerSlack(command, timerSlack); err != nil {
		return errors.Join(err, os.Remove(pidFile.Name()))
	}
	if isNiced {
		_ = unix.Setpriority(unix.PRIO_PGRP, command.Process.Pid, crowdedNiceValue) // It fails if the value is higher already.
	}
	waitForExit = func() {
		_ = command.Wait() // ProcessState has the result.
		appendExitStatus(c.getLogPath(node.Name), command.ProcessState)
	}
	_, err = fmt.Fprintln(pidFile, command.Process.Pid)
	if err = errors.Join(err, os.Rename(pidFile.Name(), c.getPIDPath(node.Name))); err != nil {
		return errors.Join(err, command.Process.Kill())
	}
	return nil
}

// signalNodes sends signals to each of nodes that has a process, and waits until each process has exited or is in the expected state.
func (c *Cluster) signalNodes(nodes []Node, expected ProcessState, timeout time.Duration, signals ...syscall.Signal) error {
	pids := map[string]int{}
	for _, node := range nodes {
		pid, _ := c.inspectProcess(node.Name)
		if pid == 0 {
			continue
		}
		pids[node.Name] = pid
		for _, signal := range signals {
			if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
				return fmt.Errorf("send signal %d to %s (pid %d): %w", signal, node.Name, pid, err)
			}
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return waitForNodes(ctx, nodes, func(node Node) (string, error) {
		if pid, state := c.inspectProcess(node.Name); pid != 0 && pid == pids[node.Name] && state != expected {
			return fmt.Sprintf("process is %s, expected %s", state, expected), nil
		}
		return "", nil
	})
}

// stopNodes ends the processes of nodes with SIGTERM, or with SIGKILL after terminationTimeout.
func (c *Cluster) stopNodes(nodes []Node) error {
	if c.signalNodes(nodes, ProcessStopped, terminationTimeout, syscall.SIGTERM, syscall.SIGCONT) == nil {
		return nil
	}
	return c.signalNodes(nodes, ProcessStopped, signalTimeout, syscall.SIGKILL)
}

// runParallel calls action for every item and returns the first error.
func runParallel[T any](items []T, action func(T) error) error {
	var group errgroup.Group
	group.SetLimit(parallelism)
	for _, item := range items {
		group.Go(func() error { return action(item) })
	}
	return group.Wait()
}
