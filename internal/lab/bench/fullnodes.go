package bench

import (
	"context"
	"math"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
)

// fillNodes lowers the capacity of fraction of the nodes, evenly spaced by position, to what they use. It returns those nodes.
func (c *cluster) fillNodes(ctx context.Context, fraction float64) (full []*node, err error) {
	ordered := slices.SortedFunc(slices.Values(c.listRunning()), func(a, b *node) int { return a.position.Compare(b.position) })
	count := int(math.Round(fraction * float64(len(ordered))))
	for index := range count {
		full = append(full, ordered[index*len(ordered)/count])
	}
	statuses, err := getStatuses(ctx, full)
	if err != nil {
		return nil, err
	}
	return full, c.setCapacities(ctx, full, func(index int) int64 { return max(statuses[index].UsedBytes, int64(datadir.MinCapacity)) })
}

// setCapacities restarts the running nodes, each with the capacity for its index, and waits until they vote.
func (c *cluster) setCapacities(ctx context.Context, nodes []*node, getCapacityBytes func(index int) int64) error {
	if err := visitNodes(nodes, maxParallelCalls, func(index int, current *node) error {
		if err := c.checker.applyAction("kill", c.killNodes, current); err != nil {
			return err
		}
		return c.checker.applyAction("return", func(nodes ...*node) error {
			return c.restartWithOptions(ctx, devnet.RestartOptions{CapacityBytes: getCapacityBytes(index)}, nodes...)
		}, current)
	}); err != nil {
		return err
	}
	_, err := c.session.waitUntil(ctx, "the nodes with a new capacity vote", nodes, checkVoting)
	c.session.addEntries(nodes...)
	return err
}
