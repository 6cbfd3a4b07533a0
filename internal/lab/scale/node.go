package scale

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/lab/bench"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/lab/scale/results"
)

// classifyStatus returns the conditions that status shows.
func classifyStatus(status *api.Status) (state results.State) {
	for condition, isPresent := range map[results.State]bool{
		results.StateJoining:        status.State != identity.StateActive,
		results.StateNotVoting:      !status.Voting,
		results.StateUnsynchronized: !status.Synchronized,
		results.StateSurplus:        status.SurplusCount > 0 || status.UnreclaimedBytes > 0,
		results.StateBlocked:        len(status.BlockedCells) > 0,
	} {
		if isPresent {
			state |= condition
		}
	}
	return state
}

// listCounters returns the counters of status, by their names in results.
func listCounters(status *api.Status) map[string]int64 {
	counters := map[string]int64{
		results.PrunedBytes: status.Counters.PrunedBytes, results.FetchedBytes: status.Counters.FetchedBytes, results.ProvedBytes: status.Counters.ProvedBytes,
		results.AuditCount: status.Counters.AuditCount, results.FailedAuditCount: status.Counters.FailedAuditCount, results.HandshakeCount: status.HandshakeCount,
	}
	for method, count := range status.PeerCallCounts {
		counters[results.CallPrefix+method] = count
	}
	return counters
}

// trackedNode is a node of this host during a run.
type trackedNode struct {
	index    int
	recorder *recorder

	mutex sync.Mutex // protects the fields below
	devnet.Node
	state results.State
	// processSerial changes with each start or stop, which invalidates the polls in flight.
	processSerial int
	// status is the latest of this process. It is nil until the first poll of a process that the run has not started.
	status *api.Status
	// observedAt is the time of that status, or of a later start or resumption. polledAt is the time of the latest poll.
	observedAt, polledAt time.Time
	awaitsLease          bool
	isPolling            bool
	cpuSeconds           float64
	// logOffset is the part of the log that has been searched. isReturnExpected is true from a restart until the node has returned, or is active with a lease.
	logOffset        int64
	isReturnExpected bool
}

func newTrackedNode(index int, description devnet.Node, recorder *recorder) *trackedNode {
	n := &trackedNode{index: index, recorder: recorder, Node: description, state: results.StateSilent}
	if information, err := os.Stat(n.LogFile); err == nil {
		n.logOffset = information.Size()
	}
	if n.PID == 0 {
		n.state = results.StateDown | results.StateStarting
	} else if usage, err := bench.ReadProcessUsage([]int{n.PID}); err == nil {
		n.cpuSeconds = usage.CPUSeconds
	}
	recorder.addTransition(index, n.state, 0)
	return n
}

// setState requires mutex.
func (n *trackedNode) setState(state results.State, uncertainty time.Duration) {
	if state != n.state {
		n.state = state
		n.recorder.addTransition(n.index, state, uncertainty)
	}
}

func (n *trackedNode) getState() results.State {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.state
}

// noteProcess follows a start, and precedes a kill. pid is zero for the latter.
func (n *trackedNode) noteProcess(pid int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.countEvictions()
	n.PID, n.processSerial, n.status, n.cpuSeconds, n.observedAt = pid, n.processSerial+1, &api.Status{}, 0, time.Now()
	if n.awaitsLease = true; pid == 0 {
		n.setState(results.StateDown|results.StateStarting, 0)
	} else {
		n.setState(results.StateStarting, 0)
	}
}

// expectReturn precedes a start. Unless that is the node's first, it may find that the node was evicted while it was stopped.
func (n *trackedNode) expectReturn() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.countEvictions()
	n.isReturnExpected = n.logOffset > 0
}

func (n *trackedNode) notePause(isPaused bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if isPaused {
		n.setState(n.state|results.StatePaused, 0)
	} else {
		n.setState(n.state&^results.StatePaused, 0)
		n.observedAt = time.Now()
	}
}

// countReturns returns the number of returns in the complete lines of the log at path from offset on, and the end of those lines.
func countReturns(path string, offset int64) (count int, endOffset int64) {
	file, err := os.Open(path)
	if err != nil {
		return 0, offset
	}
	defer file.Close()
	content, _ := io.ReadAll(io.NewSectionReader(file, offset, 16<<20)) // The next call repeats a failed read.
	content = content[:bytes.LastIndexByte(content, '\n')+1]
	return bytes.Count(content, []byte(bench.ReturnLogMessage)), offset + int64(len(content))
}

// countEvictions searches the new lines of the log for returns that no restart explains. It requires mutex.
func (n *trackedNode) countEvictions() {
	var count int
	count, n.logOffset = countReturns(n.LogFile, n.logOffset)
	if count > 0 && n.isReturnExpected {
		count, n.isReturnExpected = count-1, false
		n.recorder.addCount(results.ReturnCount, 1)
	}
	n.recorder.addCount(results.RunningEvictionCount, int64(count))
}

// poll fetches the status of a node that the caller has marked with isPolling.
func (n *trackedNode) poll(ctx context.Context) {
	n.mutex.Lock()
	description, serial := n.Node, n.processSerial
	n.mutex.Unlock()
	status, err := description.FetchStatus(ctx)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.recorder.addCount(results.PollCount, 1)
	if n.isPolling = false; serial != n.processSerial || ctx.Err() != nil {
		return
	} else if err != nil {
		if !n.state.HasAny(results.StatePaused) {
			n.setState(n.state|results.StateSilent, 0)
		}
		return
	}
	n.noteStatus(&status)
}

// noteStatus requires mutex.
func (n *trackedNode) noteStatus(status *api.Status) {
	if n.isReturnExpected && status.State == identity.StateActive && !status.LacksLease {
		n.countEvictions()
		n.isReturnExpected = false
	}
	var uncertainty time.Duration
	if n.status != nil {
		uncertainty = time.Since(n.observedAt)
		previous := listCounters(n.status)
		for name, value := range listCounters(status) {
			n.recorder.addCount(name, value-previous[name])
		}
		if status.Counters.PrunedBytes > n.status.Counters.PrunedBytes { // Surplus may have come and gone between two polls.
			n.setState(n.state|results.StateSurplus, uncertainty)
		}
	}
	n.setState(classifyStatus(status)|n.state&results.StatePaused, uncertainty)
	n.status, n.observedAt, n.awaitsLease = status, time.Now(), n.awaitsLease && status.LacksLease
}

// addToInterval adds the node's processor time, evictions and gauges. It returns its process ID, or zero if it has none.
func (n *trackedNode) addToInterval() (pid int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.countEvictions(); n.PID == 0 {
		return 0
	}
	if bench.CheckProcess(n.PID) != nil {
		n.recorder.addViolation(errors.Join(fmt.Errorf("%s has exited by itself", n.Name), n.DescribeExit()))
		n.PID, n.processSerial = 0, n.processSerial+1
		n.setState(results.StateDown|results.StateStarting, 0)
		return 0
	}
	if usage, err := bench.ReadProcessUsage([]int{n.PID}); err == nil {
		n.recorder.addCount(results.NodeMilliseconds, int64(1000*(usage.CPUSeconds-n.cpuSeconds)+0.5))
		n.cpuSeconds = usage.CPUSeconds
	}
	if n.recorder.addToGauge(results.ProcessCount, 1); n.status != nil {
		n.recorder.addToGauge(results.SurplusBytes, n.status.SurplusBytes)
		for _, problem := range n.status.Problems {
			n.recorder.addToGauge(results.ProblemPrefix+string(problem.Code), 1)
		}
	}
	return n.PID
}

// isStarting reports whether the node is stopped, or has had no lease since the run has started it.
func (n *trackedNode) isStarting() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.state.HasAny(results.StateDown) || n.awaitsLease
}
