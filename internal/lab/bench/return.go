package bench

import (
	"context"
	"errors"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// Return measures the time from the start of a node, whose range was repaired while it was away, until the last surplus byte is freed.
type Return struct {
	FullSize
	// IsImpaired pauses one neighbour of the returner, and gives another a fifth of the disk speed.
	IsImpaired bool
	// MissedPercent is the uploads during the absence, relative to the preloaded records.
	MissedPercent int
}

// Validate implements Benchmark.
func (r Return) Validate() error {
	return errors.Join(r.FullSize.Validate(), checkAtLeast("missed-percent", r.MissedPercent, 0), checkAtLeast("nodes", r.countNodes(), quorum.GroupSize+1))
}

func (r Return) run(ctx context.Context, s *session) error {
	return s.runOnTestbed(ctx, r.FullSize, nil, 0, func(t *testbed, _ []*node) error {
		event := arrival{nodes: []*node{t.running[0]}, held: t.placed}
		if err := t.stopUntilRepaired(ctx, r.countRecords()*r.MissedPercent/100); err != nil {
			return err
		}
		if err := t.measureBaseline(ctx, "baseline_"); err != nil {
			return err
		}
		if r.IsImpaired {
			t.chooseImpairedPeers(&event)
		}
		t.report.Add("missed_fraction", 1-float64(len(event.held.entries))/float64(len(t.placed.entries)))
		_, err := t.measureArrival(ctx, event)
		return err
	})
}

// stopUntilRepaired kills the first node, waits for its eviction and the repair of its range, and uploads the records that it misses.
// The uploads of the baseline count towards those.
func (t *testbed) stopUntilRepaired(ctx context.Context, missedCount int) error {
	stopped := t.running[0]
	t.workload.Entries.Remove(stopped.gateway)
	t.running = t.running[1:]
	if err := t.changeMachines(ctx, actionStop, stopped); err != nil {
		return err
	}
	if _, err := t.waitUntil(ctx, "the stopped node is evicted", t.running, requireMemberCount(t.placed.ring.Len()-1)); err != nil {
		return err
	}
	baselineCount := int(t.setup.getRates().Uploads * (t.setup.getWarmUpDuration() + t.setup.BaselineDuration).Seconds())
	if err := t.preloadFullSize(ctx, max(1, missedCount-baselineCount)); err != nil {
		return err
	}
	return t.waitUntilSettled(ctx)
}

// chooseImpairedPeers pauses the member that shares most records with the returner, and slows the one that shares most without that member.
// The clock leaves out the slow member's own surplus, and the nodes with surplus in a group that has both.
func (t *testbed) chooseImpairedPeers(event *arrival) {
	held := event.held
	indexes := held.indexes[event.nodes[0].position]
	chooseNeighbor := func(getWeight func(placement.Group) int) *node {
		scores := map[placement.Position]int{}
		for _, index := range indexes {
			group := held.ring.FindGroup(held.entries[index].Key)
			for _, member := range group {
				scores[member] += getWeight(group)
			}
		}
		return slices.MaxFunc(t.running, func(a, b *node) int { return scores[a.position] - scores[b.position] })
	}
	event.paused = chooseNeighbor(func(placement.Group) int { return 1 })
	event.slow = chooseNeighbor(func(group placement.Group) int {
		if group.Contains(event.paused.position) {
			return -1
		}
		return 1
	})
	isUntimed := map[placement.Position]bool{event.slow.position: true}
	for _, index := range indexes {
		if key := held.entries[index].Key; held.ring.FindGroup(key).Contains(event.paused.position) && held.ring.FindGroup(key).Contains(event.slow.position) {
			for _, displaced := range slices.DeleteFunc(t.placed.ring.FindGroup(key), held.ring.FindGroup(key).Contains) {
				isUntimed[displaced] = true
			}
		}
	}
	event.untimed = slices.DeleteFunc(slices.Clone(t.running), func(current *node) bool { return !isUntimed[current.position] })
}
