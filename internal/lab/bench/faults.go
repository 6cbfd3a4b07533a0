package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/internal/lab/capacity"
)

// Lengths of faults in scaled minutes. A pause ends before the departure timeout of 10, and an absence outlasts it.
const (
	minPauseMinutes, maxPauseMinutes     = 1, 8
	minAbsenceMinutes, maxAbsenceMinutes = 15, 45
	// readyPollInterval is how often a node that is joining or catching up is asked whether it votes.
	readyPollInterval = 200 * time.Millisecond
)

// faultInjector kills, replaces, restarts and pauses random nodes.
type faultInjector struct {
	cluster *cluster
	sizes   Churn
	// full has the nodes that never depart, because their lowered capacity is too small for a join.
	full []*node
	// ctx ends when faults must stop. Undoing a fault uses runContext, which lasts longer.
	ctx, runContext context.Context
	cancel          context.CancelFunc
	cancelRun       context.CancelCauseFunc
	tasks           *errgroup.Group

	departureCount, pauseCount atomic.Int64

	mutex  sync.Mutex // protects the fields below
	random *rand.Rand
	// candidates are the nodes that vote and that no fault affects. They are also the entry nodes.
	candidates []*node
	// longestPause includes the delays of the signals. A node whose pause approaches the departure timeout is rightly evicted.
	longestPause time.Duration
}

func startFaults(ctx context.Context, c *cluster, sizes Churn, full []*node) *faultInjector {
	injector := &faultInjector{cluster: c, sizes: sizes, full: full, candidates: c.listRunning(), random: rand.New(rand.NewPCG(c.session.options.Seed, 0))}
	injector.runContext, injector.cancelRun = context.WithCancelCause(ctx)
	ctx, injector.cancel = context.WithCancel(ctx)
	injector.tasks, injector.ctx = errgroup.WithContext(ctx)
	for range int(math.Round(sizes.PausedFraction * float64(sizes.NodeCount))) {
		injector.tasks.Go(injector.repeatPauses)
	}
	if sizes.ChurnFraction > 0 {
		injector.tasks.Go(injector.repeatDepartures)
	}
	return injector
}

// stopFaults resumes the paused nodes, and restarts those that are due to return. It cancels the starts that take longer than timeout.
func (f *faultInjector) stopFaults(timeout time.Duration) error {
	f.cancel()
	timer := time.AfterFunc(timeout, func() { f.cancelRun(fmt.Errorf("timeout of %v", timeout)) })
	defer timer.Stop()
	if err := f.tasks.Wait(); err != nil {
		return fmt.Errorf("inject and end the faults: %w", errors.Join(context.Cause(f.runContext), err))
	}
	return nil
}

func drawPauseMinutes(random *rand.Rand) float64 {
	return minPauseMinutes + (maxPauseMinutes-minPauseMinutes)*random.Float64()
}

// drawAbsenceMinutes follows the capacity model on emulated machines, so that some absences outlast the repair delay.
func (b Churn) drawAbsenceMinutes(random *rand.Rand) float64 {
	if b.IsEmulated() {
		return capacity.DrawDowntime(random, capacity.DefaultMedianDowntime).Minutes()
	}
	return minAbsenceMinutes + (maxAbsenceMinutes-minAbsenceMinutes)*random.Float64()
}

// takeCandidate returns a random candidate outside excluded, and the duration of the scaled minutes that drawMinutes returns, or nil once faults must stop.
// It leaves one candidate as an entry node.
func (f *faultInjector) takeCandidate(excluded []*node, drawMinutes func(*rand.Rand) float64) (victim *node, duration time.Duration) {
	for delay := time.Duration(0); victim == nil && sleep(f.ctx, delay) == nil && f.ctx.Err() == nil; delay = readyPollInterval {
		f.mutex.Lock()
		if index := f.random.IntN(len(f.candidates)); len(f.candidates) > 1 && !slices.Contains(excluded, f.candidates[index]) {
			victim = f.candidates[index]
			duration = time.Duration(drawMinutes(f.random) * float64(f.sizes.Hour) / 60)
			f.candidates = slices.Delete(f.candidates, index, index+1)
		}
		f.mutex.Unlock()
	}
	return victim, duration
}

// admitWhenVoting makes current a candidate and an entry node once it votes, as a load balancer that watches /readyz would.
func (f *faultInjector) admitWhenVoting(current *node) {
	f.tasks.Go(func() error {
		for current.client.CheckReady(f.ctx) != nil {
			if sleep(f.ctx, readyPollInterval) != nil {
				return nil
			}
		}
		f.cluster.session.addEntries(current)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.candidates = append(f.candidates, current)
		return nil
	})
}

// repeatPauses keeps one node paused at all times, a different one for each pause.
func (f *faultInjector) repeatPauses() error {
	for {
		victim, duration := f.takeCandidate(nil, drawPauseMinutes)
		if victim == nil {
			return nil
		}
		pausedAt := time.Now()
		if err := f.cluster.checker.applyAction("pause", f.cluster.pauseNodes, victim); err != nil {
			return err
		}
		f.pauseCount.Add(1)
		// The signal takes seconds to reach a thread that waits for the disk, while the others have stopped already.
		_ = sleep(f.ctx, time.Until(pausedAt.Add(duration))) // the end of the faults ends the pause too
		if err := f.cluster.checker.applyAction("return", f.cluster.resumeNodes, victim); err != nil {
			return err
		}
		f.mutex.Lock()
		f.longestPause = max(f.longestPause, time.Since(pausedAt))
		f.mutex.Unlock()
		f.admitWhenVoting(victim)
	}
}

// repeatDepartures kills nodes at even intervals. ReturningFraction of them return later, and a newcomer replaces each other one at once.
func (f *faultInjector) repeatDepartures() error {
	interval := time.Duration(float64(f.sizes.Hour) / (f.sizes.ChurnFraction * float64(f.sizes.NodeCount)))
	for startedAt, index := time.Now(), 0; index < f.sizes.countDepartures() && sleep(f.ctx, time.Until(startedAt.Add(time.Duration(index)*interval))) == nil; index++ {
		victim, absence := f.takeCandidate(f.full, f.sizes.drawAbsenceMinutes)
		if victim == nil {
			break
		}
		f.departureCount.Add(1)
		isReturning := f.sizes.countReturns(index+1) > f.sizes.countReturns(index)
		f.tasks.Go(func() error {
			if isReturning {
				return f.interruptNode(victim, absence)
			}
			return f.replaceNode(victim)
		})
	}
	return nil
}

func (f *faultInjector) interruptNode(victim *node, absence time.Duration) error {
	c := f.cluster
	if err := c.checker.applyAction("kill", c.killNodes, victim); err != nil {
		return err
	}
	// The end of the faults ends the absence too. Those returns are simultaneous, and have no clocks of their own.
	if sleep(f.ctx, absence) == nil {
		c.observer.noteReturn(victim)
	}
	defer f.admitWhenVoting(victim)
	return c.checker.applyAction("return", func(nodes ...*node) error { return c.restartNodes(f.runContext, nodes...) }, victim)
}

func (f *faultInjector) replaceNode(victim *node) error {
	c := f.cluster
	if err := c.checker.applyAction("destroy", c.killNodes, victim); err != nil {
		return err
	}
	join := timelineAction{Kind: "join", Start: time.Now()}
	newcomers, err := c.addNodes(f.runContext, nil)
	if err != nil {
		return err
	}
	defer f.admitWhenVoting(newcomers[0])
	return c.checker.sendAction(join, newcomers)
}
