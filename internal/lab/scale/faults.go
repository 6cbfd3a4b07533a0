package scale

import (
	"context"
	"time"

	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/lab/scale/results"
)

// followSchedule keeps node in the state that the schedule gives, from the start of the run until ctx ends. It then resumes it if it is paused.
func (r *run) followSchedule(ctx context.Context, node *trackedNode) {
	for dueAt := time.Duration(0); sleepUntil(ctx, r.recorder.start.Add(dueAt)); {
		var planned devnet.ProcessState
		planned, dueAt = r.schedule.findState(node.index, max(dueAt, time.Since(r.recorder.start)))
		r.recorder.addViolation(r.applyState(node, planned))
	}
	if node.getState().HasAny(results.StatePaused) {
		r.recorder.addViolation(r.applyState(node, devnet.ProcessRunning))
	}
}

func (r *run) applyState(node *trackedNode, planned devnet.ProcessState) error {
	switch state := node.getState(); {
	case planned == devnet.ProcessStopped && !state.HasAny(results.StateDown):
		node.noteProcess(0)
		return r.cluster.Kill(node.Name)
	case planned != devnet.ProcessStopped && state.HasAny(results.StateDown):
		node.expectReturn()
		started, err := r.cluster.Spawn(node.Name)
		if err == nil {
			node.noteProcess(started.PID)
		}
		if err == nil && started.PID == 0 {
			return started.DescribeExit()
		}
		return err
	case planned == devnet.ProcessPaused && !state.HasAny(results.StatePaused):
		node.notePause(true)
		return r.cluster.Pause(node.Name)
	case planned == devnet.ProcessRunning && state.HasAny(results.StatePaused):
		defer node.notePause(false)
		return r.cluster.Resume(node.Name)
	}
	return nil
}
