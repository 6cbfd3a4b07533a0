package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/placement"
	"github.com/fenwick-commons/fenwick/internal/quorum"
)

// missedRecordDivisor gives the share of its data that a node misses while it is away.
const missedRecordDivisor = 100

// Return measures the time from the start of a node, whose range was repaired while it was away, until the last surplus byte is freed.
type Return struct {
	FullSize
	// The nodes of all returns are away together, and return in turn. The last ImpairedCount have a paused and a slow neighbour.
	ReturnCount, ImpairedCount int
}

// Validate implements Benchmark.
func (r Return) Validate() error {
	return errors.Join(r.FullSize.Validate(), checkAtLeast("impaired", r.ImpairedCount, 0), checkAtLeast("returns", r.ReturnCount, max(1, r.ImpairedCount)),
		checkAtLeast("nodes", r.countNodes(), quorum.GroupSize+r.ReturnCount))
}

func (r Return) run(ctx context.Context, s *session) error {
	return s.runOnTestbed(ctx, r.FullSize, nil, 0, func(t *testbed, _ []*node) error {
		var returners []*node
		for index := range r.ReturnCount {
			returners = append(returners, t.running[index*len(t.running)/r.ReturnCount])
		}
		held := t.placed
		if err := t.stopUntilRepaired(ctx, returners); err != nil {
			return err
		}
		if err := t.measureBaseline(ctx, "baseline_"); err != nil {
			return err
		}
		for index, returner := range returners {
			event, prefix := arrival{nodes: []*node{returner}, held: held}, ""
			if index >= r.ReturnCount-r.ImpairedCount {
				t.chooseImpairedPeers(&event)
			}
			if index > 0 {
				prefix = fmt.Sprintf("return%d_", index+1)
			}
			if err := s.reportWithPrefix(prefix, func() error {
				t.report.Add("missed_fraction", 1-float64(len(held.entries))/float64(len(t.workload.Ledger.ListEntries())))
				_, err := t.measureArrival(ctx, event)
				return err
			}); err != nil {
				return err
			}
		}
		return nil
	})
}

// stopUntilRepaired kills nodes, waits for their eviction and the repair of their ranges, and uploads the records that they miss.
// The uploads of the baseline count towards those.
func (t *testbed) stopUntilRepaired(ctx context.Context, nodes []*node) error {
	for _, stopped := range nodes {
		t.workload.Entries.Remove(stopped.gateway)
	}
	t.running = slices.DeleteFunc(t.running, func(current *node) bool { return slices.Contains(nodes, current) })
	if err := t.changeMachines(ctx, actionStop, nodes...); err != nil {
		return err
	}
	if _, err := t.waitUntil(ctx, "the stopped nodes are evicted", t.running, requireMemberCount(t.placed.ring.Len()-len(nodes))); err != nil {
		return err
	}
	baselineCount := int(t.setup.getRates().Uploads * (t.setup.getWarmUpDuration() + t.setup.BaselineDuration).Seconds())
	if err := t.preloadFullSize(ctx, max(1, t.setup.countRecords()/missedRecordDivisor-baselineCount)); err != nil {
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
