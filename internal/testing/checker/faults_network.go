package checker

import (
	"context"
	"slices"
	"strings"
)

// pairwisePeerCount is how many ring neighbours "cut-pairwise" cuts its nodes from.
const pairwisePeerCount = 2

func (i *injection) cutNetwork(ctx context.Context, effect Effect, flags ...string) error {
	return i.applyFault(effect,
		func() error { return i.devnet.applyToNodes(ctx, "partition", i.nodes, flags...) },
		i.waitForDuration(ctx),
		func() error { return i.devnet.applyToNodes(ctx, "heal", nil) })
}

func (i *injection) injectPartition(ctx context.Context) error {
	return i.cutNetwork(ctx, EffectPartitioned)
}

func (i *injection) injectOneWayCut(ctx context.Context) error {
	return i.cutNetwork(ctx, EffectDegraded, "--one-way")
}

// injectPairwiseCut cuts the nodes from the nearest neighbours of the first, on ring 0. Only the selected nodes count as down.
func (i *injection) injectPairwiseCut(ctx context.Context) error {
	selected := listPositions(i.nodes)
	var names []string
	for _, position := range buildLayout(i.pool.listMembers())[:1].findNearest(i.nodes[0].getFirstRingPosition(), pairwisePeerCount, func(node Hash) bool { return !slices.Contains(selected, node) }) {
		peer, _ := i.pool.getProcess(position)
		names = append(names, peer.Name)
	}
	return i.cutNetwork(ctx, EffectDegraded, "--from", strings.Join(names, ","))
}
