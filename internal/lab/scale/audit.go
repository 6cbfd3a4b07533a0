package scale

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/lab/bench"
	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
	"github.com/fenwick-commons/fenwick/internal/lab/scale/results"
	"github.com/fenwick-commons/fenwick/internal/server/datadir"
	"github.com/fenwick-commons/fenwick/internal/storage/prunelog"
)

// maxSampledCopyCount bounds the copies that all hosts list together, at about 10 bytes of results each.
const maxSampledCopyCount = 800_000

// Audit waits for up to timeout until the host's running nodes have nothing to do. It then verifies every node's prune log,
// requires an entry for each copy that has vanished, and samples the saved and the held keys, from which the report counts replicas.
func (h *Host) Audit(ctx context.Context, timeout time.Duration) error {
	network, networkErr := datadir.ReadNetwork(h.cluster.GetNetworkPath())
	nodes, nodesErr := h.cluster.ListNodes()
	saved, savedErr := readKeyFiles(h.getPath(savedDirectory))
	records, recordsErr := h.readProcesses()
	if err := errors.Join(networkErr, nodesErr, savedErr, recordsErr); err != nil {
		return err
	}
	return h.runCommand(results.CommandAudit, func(outcome *results.Outcome) error {
		maxCount := maxSampledCopyCount / len(h.roster.Hosts)
		outcome.Saved.AddKeys(saved, maxCount/quorum.GroupSize)
		running := slices.DeleteFunc(slices.Clone(nodes), func(node devnet.Node) bool { return node.Process != devnet.ProcessRunning })
		settleErr := waitUntilSettled(ctx, running, timeout)
		var mutex sync.Mutex
		copiesErr := visitNodes(running, func(node devnet.Node) error {
			held, formerCount, err := h.checkVanishedCopies(ctx, node)
			mutex.Lock()
			defer mutex.Unlock()
			outcome.Held.AddKeys(held, maxCount)
			outcome.Counts[results.TrackedCopyCount] += int64(formerCount)
			return err
		})
		outcome.Counts[results.NodeCount] = int64(len(running))
		var paths []string
		for _, node := range nodes {
			paths = append(paths, listLogPaths(node)...)
		}
		var logErr error
		if len(paths) > 0 {
			var report prunelog.Report
			report, logErr = prunelog.Verify(ctx, paths, prunelog.VerifyOptions{Network: network})
			outcome.Counts[results.DeletionCount] = report.DeletionCount
		}
		return errors.Join(logErr, copiesErr, checkProcesses(records, nodes), settleErr)
	})
}

// listLogPaths returns the node's prune log, unless it has no file.
func listLogPaths(node devnet.Node) []string {
	directory := filepath.Join(node.DataDirectory, prunelog.Directory)
	if files, _ := os.ReadDir(directory); len(files) == 0 {
		return nil
	}
	return []string{directory}
}

// checkVanishedCopies returns the keys on node, and the number of its earlier copies that it has checked.
func (h *Host) checkVanishedCopies(ctx context.Context, node devnet.Node) (held []record.Key, formerCount int, err error) {
	former, formerErr := readKeyFiles(h.getPath(heldDirectory, node.Name))
	// The keys are listed first, so that the log covers every deletion that they reflect.
	held, err = fetchHeldKeys(ctx, node)
	if err := errors.Join(formerErr, err); err != nil {
		return nil, 0, err
	}
	return held, len(former), bench.CheckDeletionsLogged(listLogPaths(node), node.Position, former, held)
}

// waitUntilSettled asks each of nodes until it is synchronized, and has neither surplus nor a deferred repair.
func waitUntilSettled(ctx context.Context, nodes []devnet.Node, timeout time.Duration) error {
	deadline := time.Now().Add(timeout)
	return visitNodes(nodes, func(node devnet.Node) error {
		for {
			status, err := node.FetchStatus(ctx)
			if err == nil && classifyStatus(&status) == 0 && len(status.Deferred) == 0 {
				return nil
			} else if time.Now().After(deadline) || !sleepUntil(ctx, time.Now().Add(time.Second)) {
				return cmp.Or(err, fmt.Errorf("after %v it has %d surplus records, %d unreclaimed bytes and %d deferred ranges; %s",
					timeout, status.SurplusCount, status.UnreclaimedBytes, len(status.Deferred), cmp.Or(status.NotSynchronizedReason, "it is synchronized")))
			}
		}
	})
}
