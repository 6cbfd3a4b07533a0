package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// Names of the totals in a resourceCost. Each method also has one, which ends in callsSuffix.
const (
	cpuSecondsName = "cpu_seconds"
	callsName      = "calls"
	handshakesName = "handshakes"
	callsSuffix    = "_" + callsName
)

// Events measures what one join, one eviction and one return cost all nodes of an otherwise idle network.
type Events struct {
	NodeCount, RecordCount int
	// RoundCount is the number of events of each kind.
	RoundCount int
	Hour       time.Duration
	// IdleDuration is the length of the measurement whose rates are subtracted. An event's measurement lasts SettleDuration beyond the event.
	IdleDuration, SettleDuration time.Duration
}

// Validate implements Benchmark.
func (b Events) Validate() error {
	return errors.Join(checkAtLeast("nodes", b.NodeCount, quorum.GroupSize+1), checkAtLeast("records", b.RecordCount, 1),
		checkAtLeast("rounds", b.RoundCount, 1), checkAtLeast("hour", b.Hour, time.Second),
		checkAtLeast("idle", b.IdleDuration, time.Millisecond), checkAtLeast("settle", b.SettleDuration, 0))
}

func (b Events) run(ctx context.Context, s *session) error {
	return s.runOnCluster(ctx, clusterOptions{nodeCount: b.NodeCount, hour: b.Hour}, func(c *cluster) error {
		if err := c.reportStart(ctx); err != nil {
			return err
		}
		if err := c.uploadInKeyOrder(ctx, b.RecordCount); err != nil {
			return err
		}
		// The periodic check compares every cell that the upload has changed within half a scaled hour.
		if err := errors.Join(c.waitUntilSteady(ctx), sleep(ctx, b.Hour/2)); err != nil {
			return err
		}
		s.printProgress("measuring idle nodes for %v", b.IdleDuration)
		idle, err := c.measureCost(ctx, func() error { return sleep(ctx, b.IdleDuration) })
		if err != nil {
			return err
		}
		nodeSeconds := idle.duration.Seconds() * float64(b.NodeCount)
		s.report.AddHeadline("idle_core_percent", 100*idle.totals[cpuSecondsName]/nodeSeconds)
		s.report.Add("idle_calls_per_node_second", idle.totals[callsName]/nodeSeconds)
		if err := c.reportMemory("idle_"); err != nil {
			return err
		}
		return b.measureEvents(ctx, c, idle)
	})
}

// measureEvents reports the mean cost of each kind of event beyond that of idle.
func (b Events) measureEvents(ctx context.Context, c *cluster, idle resourceCost) error {
	s := c.session
	totals := map[string]map[string]float64{"join": {}, "eviction": {}, "return": {}}
	measureEvent := func(kind string, startEvent func() error) error {
		s.printProgress("measuring one %s", kind)
		cost, err := c.measureCost(ctx, func() error {
			if err := startEvent(); err != nil {
				return err
			}
			if err := c.waitForMemberCount(ctx); err != nil {
				return err
			}
			return sleep(ctx, b.SettleDuration)
		})
		cost.addExcess(totals[kind], idle)
		return err
	}
	random := rand.New(rand.NewPCG(s.options.Seed, 0))
	for range b.RoundCount {
		if err := measureEvent("join", func() error {
			_, err := c.addNodes(ctx, nil)
			return err
		}); err != nil {
			return err
		}
		victim := c.listRunning()[1+random.IntN(b.NodeCount-1)]
		if err := c.killNodes(victim); err != nil {
			return err
		}
		if err := measureEvent("eviction", func() error { return nil }); err != nil {
			return err
		}
		if err := measureEvent("return", func() error { return c.restartNodes(ctx, victim) }); err != nil {
			return err
		}
	}
	for _, kind := range []string{"join", "eviction", "return"} {
		for _, name := range slices.Sorted(maps.Keys(totals[kind])) {
			s.report.Add(kind+"_"+name, totals[kind][name]/float64(b.RoundCount))
		}
		s.report.promote(kind+"_"+cpuSecondsName, kind+"_"+callsName, kind+"_"+handshakesName)
	}
	return c.reportMemory("final_")
}

// waitForMemberCount waits until the first node counts the running nodes as active. It polls seldom, so that it adds little to an event's cost.
func (c *cluster) waitForMemberCount(ctx context.Context) error {
	nodes, timeout := c.listRunning(), c.session.options.Timeout
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("%s does not see %d active members after %v", nodes[0].name, len(nodes), timeout))
	defer cancel()
	for {
		status, err := nodes[0].getStatus(ctx)
		if err != nil || status.ActiveMemberCount == len(nodes) {
			return err
		}
		if err := sleep(ctx, readyPollInterval); err != nil {
			return err
		}
	}
}

// resourceCost is what all nodes have consumed in duration.
type resourceCost struct {
	duration time.Duration
	totals   map[string]float64
}

// newResourceCost returns the cost of the counters in after beyond those in before.
func newResourceCost(before, after []api.Status, cpuSeconds float64, duration time.Duration) resourceCost {
	totals := map[string]float64{}
	for sign, statuses := range map[float64][]api.Status{-1: before, 1: after} {
		for _, status := range statuses {
			totals[handshakesName] += sign * float64(status.HandshakeCount) / 2 // Both ends count a handshake.
			for method, count := range status.PeerCallCounts {
				totals[method+callsSuffix] += sign * float64(count)
				totals[callsName] += sign * float64(count)
			}
		}
	}
	maps.DeleteFunc(totals, func(name string, total float64) bool { return total == 0 && name != handshakesName })
	totals[cpuSecondsName] = cpuSeconds
	return resourceCost{duration, totals}
}

// addExcess adds to totals what c has beyond the rates of idle.
func (c resourceCost) addExcess(totals map[string]float64, idle resourceCost) {
	for name, total := range c.totals {
		totals[name] += total
	}
	for name, total := range idle.totals {
		totals[name] -= total * c.duration.Seconds() / idle.duration.Seconds()
	}
}

// measureCost returns the cost of phase, and of the time until all nodes have finished the work that it has caused. phase must stop no node.
func (c *cluster) measureCost(ctx context.Context, phase func() error) (resourceCost, error) {
	initialStatuses, statusError := getStatuses(ctx, c.listRunning())
	initialUsage, usageError := c.readUsage()
	startedAt := time.Now()
	if err := errors.Join(statusError, usageError); err != nil {
		return resourceCost{}, err
	}
	if err := phase(); err != nil {
		return resourceCost{}, err
	}
	nodes := c.listRunning()
	finalStatuses, statusError := c.session.waitUntil(ctx, "the network is idle", nodes,
		requireAll(checkSynchronized, checkVoting, requireMemberCount(len(nodes)), checkReclaimed))
	finalUsage, usageError := c.readUsage()
	cost := newResourceCost(initialStatuses, finalStatuses, finalUsage.CPUSeconds-initialUsage.CPUSeconds, time.Since(startedAt))
	return cost, errors.Join(statusError, usageError)
}

// reportStart reports what the cluster has consumed since the benchmark began.
func (c *cluster) reportStart(ctx context.Context) error {
	s := c.session
	duration := time.Since(s.startedAt)
	usage, usageError := c.readUsage()
	statuses, statusError := getStatuses(ctx, c.listRunning())
	s.report.Add("start_seconds", duration.Seconds())
	cost := newResourceCost(nil, statuses, usage.CPUSeconds, duration)
	for _, name := range slices.Sorted(maps.Keys(cost.totals)) {
		s.report.Add("start_"+name, cost.totals[name])
	}
	return errors.Join(usageError, statusError)
}
