package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fenwick-commons/fenwick/client"
	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/lab/bench/load"
)

const (
	pollInterval     = 10 * time.Millisecond
	progressInterval = 5 * time.Second
	maxParallelCalls = 64
)

// node is a member as the benchmark sees it. A node of another deployment has only name, gateway and client.
type node struct {
	name          string
	gateway       string
	client        *client.Client
	position      placement.Position
	prefixes      placement.RingPrefixes
	dataDirectory string
	profiler      string
	pid           int
	logPath       string
	exit          exitWatcher
}

// condition returns nil if the node has reached a state, and otherwise says what it lacks.
type condition func(current *node, status api.Status) error

// visitNodes calls visit for each of nodes, at most limit at once, and joins the errors.
func visitNodes(nodes []*node, limit int, visit func(index int, current *node) error) error {
	var group errgroup.Group
	group.SetLimit(limit)
	failures := make([]error, len(nodes))
	for index, current := range nodes {
		group.Go(func() error {
			if err := visit(index, current); err != nil {
				failures[index] = fmt.Errorf("%s: %w", current.name, err)
			}
			return nil
		})
	}
	return errors.Join(group.Wait(), errors.Join(failures...))
}

func (n *node) getStatus(ctx context.Context) (api.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, load.RequestTimeout)
	defer cancel()
	return n.client.GetStatus(ctx)
}

// getStatuses returns one status per node, in order. The status of a node that failed to answer is zero.
func getStatuses(ctx context.Context, nodes []*node) ([]api.Status, error) {
	statuses := make([]api.Status, len(nodes))
	return statuses, visitNodes(nodes, maxParallelCalls, func(index int, current *node) (err error) {
		statuses[index], err = current.getStatus(ctx)
		return err
	})
}

// waitUntil is waitWithTimeout with Options.Timeout.
func (s *session) waitUntil(ctx context.Context, goal string, nodes []*node, isMet condition) ([]api.Status, error) {
	return s.waitWithTimeout(ctx, s.options.Timeout, goal, nodes, isMet)
}

// waitWithTimeout returns the statuses from a single pass in which every node met isMet.
// Between passes it polls only one lagging node at a time, so that watching costs the nodes little.
func (s *session) waitWithTimeout(ctx context.Context, timeout time.Duration, goal string, nodes []*node, isMet condition) ([]api.Status, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timeout of %v", timeout))
	defer cancel()
	statuses, shortfalls := make([]api.Status, len(nodes)), make([]error, len(nodes))
	checkNode := func(index int, current *node) (err error) {
		if statuses[index], err = current.getStatus(ctx); err == nil {
			err = isMet(current, statuses[index])
		}
		if ctx.Err() == nil || shortfalls[index] == nil {
			shortfalls[index] = err
		}
		return err
	}
	describeShortfall := func(index int) error {
		laggingCount := len(slices.DeleteFunc(slices.Clone(shortfalls), func(err error) bool { return err == nil }))
		return fmt.Errorf("%s: %w (%d of %d nodes lag)", nodes[index].name, shortfalls[index], laggingCount, len(nodes))
	}
	progressAt := time.Now().Add(progressInterval)
	for visitNodes(nodes, maxParallelCalls, checkNode) != nil {
		for index, current := range nodes {
			if shortfalls[index] == nil {
				continue
			}
			for checkNode(index, current) != nil {
				err := sleep(ctx, pollInterval)
				if err == nil && current.pid != 0 {
					err = CheckProcess(current.pid)
				}
				if err != nil {
					return nil, fmt.Errorf("wait until %s: %w: %w", goal, err, describeShortfall(index))
				}
				if time.Now().After(progressAt) {
					s.printProgress("waiting until %s: %v", goal, describeShortfall(index))
					progressAt = time.Now().Add(progressInterval)
				}
			}
			// The others that lagged have probably finished meanwhile. Asking them in turn would add a round trip each to the clock.
			_ = visitNodes(nodes, maxParallelCalls, func(index int, other *node) error {
				if shortfalls[index] == nil {
					return nil
				}
				return checkNode(index, other)
			})
		}
	}
	return statuses, nil
}

// requireAll returns the condition that checks conditions in order.
func requireAll(conditions ...condition) condition {
	return func(current *node, status api.Status) error {
		for _, isMet := range conditions {
			if err := isMet(current, status); err != nil {
				return err
			}
		}
		return nil
	}
}

func checkSynchronized(_ *node, status api.Status) error {
	if status.State != identity.StateActive || !status.Synchronized || len(status.Deferred) > 0 {
		return fmt.Errorf("state %s, %d records, %d deferred ranges: %s", status.State, status.RecordCount, len(status.Deferred), cmp.Or(status.NotSynchronizedReason, "synchronized"))
	}
	return nil
}

func checkVoting(_ *node, status api.Status) error {
	if !status.Voting {
		return fmt.Errorf("not voting: %s", status.NotVotingReason)
	}
	return nil
}

// requireMemberCount keeps a node that has not heard of a newcomer, and so sees no surplus yet, from passing as finished.
func requireMemberCount(expected int) condition {
	return func(_ *node, status api.Status) error {
		if status.ActiveMemberCount != expected {
			return fmt.Errorf("sees %d active members, expected %d", status.ActiveMemberCount, expected)
		}
		return nil
	}
}

func checkReclaimed(_ *node, status api.Status) error { return checkSurplus(status, 0) }

func checkSurplus(status api.Status, allowedCount int64) error {
	if status.SurplusCount <= allowedCount && status.UnreclaimedBytes == 0 {
		return nil
	}
	err := fmt.Errorf("%d surplus records, %d unreclaimed bytes", status.SurplusCount, status.UnreclaimedBytes)
	if len(status.BlockedCells) > 0 {
		err = fmt.Errorf("%w, %d blocked cells (%s)", err, len(status.BlockedCells), status.BlockedCells[0].Reason)
	}
	return err
}

func checkRewritten(_ *node, status api.Status) error {
	if status.PendingRewriteBytes > 0 {
		return fmt.Errorf("%d bytes to rewrite", status.PendingRewriteBytes)
	}
	return nil
}

// activity is the sum of the counters of several nodes.
type activity struct {
	surplusCount, prunedCount, prunedBytes, movedBytes, sentBytes, provedBytes   float64
	auditCount, failedAuditCount, storedBytes, storeWrittenBytes, storeReadBytes float64
	handshakeCount                                                               float64
}

// sumActivity returns the totals of after minus those of before.
func sumActivity(before, after []api.Status) (total activity) {
	for sign, statuses := range map[float64][]api.Status{-1: before, 1: after} {
		for _, status := range statuses {
			total.surplusCount += sign * float64(status.SurplusCount)
			total.prunedCount += sign * float64(status.PrunedCount)
			total.prunedBytes += sign * float64(status.Counters.PrunedBytes)
			total.movedBytes += sign * float64(status.Counters.FetchedBytes+status.Counters.PushedBytes)
			total.sentBytes += sign * float64(status.Counters.SentBytes)
			total.provedBytes += sign * float64(status.Counters.ProvedBytes)
			total.handshakeCount += sign * float64(status.HandshakeCount) / 2 // Both ends count a handshake.
			total.auditCount += sign * float64(status.Counters.AuditCount)
			total.failedAuditCount += sign * float64(status.Counters.FailedAuditCount)
			total.storedBytes += sign * float64(status.RecordBytes)
			total.storeReadBytes += sign * float64(status.Counters.DiskReadBytes)
			total.storeWrittenBytes += sign * float64(status.Counters.DiskWrittenBytes)
		}
	}
	return total
}
