package checker

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

const (
	settlePollInterval = 500 * time.Millisecond
	// minSettledDuration exceeds the idle time after which a store seals and rewrites its last segment. A rewrite holds records twice.
	minSettledDuration = 3 * time.Second
)

// waitUntilSettled returns when the nodes have looked converged for minSettledDuration, or when the time that P6 allows is up.
// It decides only when to stop the nodes. The verdicts come from their disks.
func (h *harness) waitUntilSettled(ctx context.Context) (Settlement, error) {
	members := h.pool.listMembers()
	settlement := Settlement{Interval: Interval{Start: *h.lastFaultAt.Load()}, Members: listPositions(members)}
	h.logger.Printf("faults have ended; waiting for %d members to converge", len(members))
	deadline := settlement.Start.Add(h.header.getReclaimTimeout())
	for round, lastPendingAt := 1, time.Now(); ; round++ {
		pending := h.findPendingWork(ctx, members)
		now := time.Now()
		if pending != nil {
			lastPendingAt = now
		} else if now.Sub(lastPendingAt) >= minSettledDuration || now.After(deadline) {
			return settlement, nil
		}
		if now.After(deadline) {
			h.logger.Printf("not converged: %v", pending)
			break
		}
		if pending != nil && round%10 == 0 {
			h.logger.Printf("waiting: %v", pending)
		}
		if err := sleepContext(ctx, min(settlePollInterval, time.Until(deadline))); err != nil {
			return settlement, err
		}
	}
	settlement.NotVoting = h.listNotVoting(ctx, members)
	return settlement, ctx.Err()
}

func (h *harness) listNotVoting(ctx context.Context, members []process) (positions []Hash) {
	for _, node := range members {
		if status, err := h.observer.client.fetchStatus(ctx, node.getGateway().url); err != nil || !status.Voting {
			positions = append(positions, node.Position)
		}
	}
	return positions
}

// findPendingWork returns a reason why the cluster has not converged, or nil.
func (h *harness) findPendingWork(ctx context.Context, members []process) error {
	positions := buildLayout(members)
	expected := map[Hash][]Hash{}
	for _, saved := range h.workload.listSaved() {
		for _, position := range positions.findNearest(saved.key, groupSize, nil) {
			expected[position] = append(expected[position], saved.key)
		}
	}
	if err := runConcurrently(len(members), func(index int) error {
		node := members[index]
		status, err := h.observer.client.fetchStatus(ctx, node.getGateway().url)
		if err != nil || !status.Voting {
			return errors.Join(fmt.Errorf("%s does not vote", node.Name), err)
		}
		if status.PendingRewriteBytes+status.UnreclaimedBytes > 0 {
			return fmt.Errorf("%s has %d bytes to rewrite and %d to reclaim", node.Name, status.PendingRewriteBytes, status.UnreclaimedBytes)
		}
		inventory, err := h.observer.client.fetchInventory(ctx, node.getGateway(), SourceGateway)
		held := makeSet(inventory.Keys)
		missing := slices.DeleteFunc(expected[node.Position], func(key Hash) bool { return held[key] })
		if surplus := listSurplus(positions, node.Position, inventory.Keys); err == nil && len(surplus)+len(missing) > 0 {
			err = fmt.Errorf("%s lists %d surplus records and lacks %d", node.Name, len(surplus), len(missing))
		}
		return err
	}); err != nil {
		return err
	}
	nodes := slices.Concat(members, h.leavers)
	return runConcurrently(len(nodes), func(index int) error {
		scan, err := scanDisk(nodes[index], positions, h.workload.corpus)
		if defect := scan.findUnreclaimed(); err == nil && defect != "" {
			err = fmt.Errorf("%s: %s", nodes[index].Name, defect)
		}
		return err
	})
}

// inspectCluster kills every node at once and takes the final inventories. It then restarts the whole network and reads every saved record.
func (h *harness) inspectCluster(ctx context.Context, settlement Settlement) error {
	current, err := h.devnet.listProcesses(ctx)
	if err != nil {
		return err
	}
	members := h.pool.listMembers()
	for _, node := range current {
		if node.State == "stopped" && slices.Contains(settlement.Members, node.Position) {
			h.recordIncident(ctx, fmt.Errorf("%s exited by itself", node.Name))
		}
	}
	nodes := slices.Concat(members, h.leavers)
	hasAllHeads := h.requestHeads(ctx, members[0], settlement.Start.Add(h.header.getReclaimTimeout()))
	settlement.End = time.Now()
	audit := GroupAudit{End: settlement.End, HasAllHeads: hasAllHeads}
	h.recorder.appendEvent(event{Settlement: &settlement})
	h.logger.Printf("stopping all nodes for the final inventories, %v after the last fault", settlement.End.Sub(settlement.Start).Round(time.Millisecond))
	final := &injection{harness: h, spec: FaultSpec{Kind: "final-restart"}, nodes: members}
	if err := final.applyFault(EffectStopped,
		func() error { return h.killNodes(ctx, nodes) },
		func() error {
			return errors.Join(h.recordDisks(ctx, nodes, true), h.checkLoggedGroups(ctx, nodes, audit))
		},
		func() error { return final.startNodes(ctx) },
	); err != nil {
		h.recordIncident(ctx, err)
		return ctx.Err()
	}
	restartedAt := time.Now()
	var voters sync.WaitGroup
	for _, node := range final.nodes {
		voters.Go(func() { h.waitForRecovery(ctx, node, time.Time{}) })
	}
	voters.Wait()
	if err := sleepContext(ctx, time.Until(restartedAt.Add(recoveryTime))); err != nil {
		return err
	}
	h.logger.Printf("reading all %d saved records", len(h.workload.listSaved()))
	if err := h.workload.readSavedRecords(ctx); err != nil {
		return err
	}
	return h.killNodes(ctx, members)
}

// runProductVerifier records an incident if `fenwick prune-log verify` rejects a log that a node wrote.
func (h *harness) runProductVerifier(ctx context.Context, node process) {
	_, err := runCommand(ctx, h.devnet.binary, "prune-log", "verify",
		"--network", filepath.Join(h.devnet.directory, "network.json"), filepath.Join(node.DataDirectory, logDirectoryName))
	h.recordIncident(ctx, err)
}

// recordDisks records what the disks of stopped nodes hold.
func (h *harness) recordDisks(ctx context.Context, nodes []process, isFinal bool) error {
	return runConcurrently(len(nodes), func(index int) (err error) {
		node := nodes[index]
		inventory := Inventory{Interval: Interval{Start: time.Now()}, Node: node.Position, Source: SourceDisk, Final: isFinal}
		if inventory.Keys, err = h.devnet.listStoredKeys(ctx, node); err == nil && isFinal {
			h.runProductVerifier(ctx, node)
			inventory.Scan, err = scanDisk(node, buildLayout(h.pool.listMembers()), h.workload.corpus)
		}
		if inventory.End = time.Now(); err == nil {
			h.recorder.appendEvent(event{Inventory: &inventory})
		}
		h.recordIncident(ctx, err)
		return ctx.Err()
	})
}

// waitForRecovery waits for node to vote. If returnedAt is set, it records the keys that the node holds at that moment.
func (h *harness) waitForRecovery(ctx context.Context, node process, returnedAt time.Time) {
	timeout := 2 * h.header.Hour
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if !h.observer.waitUntilVoting(waitContext, node.getGateway()) {
		h.recordIncident(ctx, fmt.Errorf("%s has not voted for %v since its fault ended", node.Name, timeout))
	} else if !returnedAt.IsZero() {
		h.observer.recordReturn(ctx, node.getGateway(), returnedAt)
	}
}

func (h *harness) killNodes(ctx context.Context, nodes []process) error {
	h.removeGateways(nodes)
	return h.devnet.applyToNodes(ctx, "kill", nodes)
}

func (h *harness) removeGateways(nodes []process) {
	for _, node := range nodes {
		h.roster.removeGateway(node.Position)
	}
}
