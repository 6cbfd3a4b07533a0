package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"

	"github.com/fenwick-commons/fenwick/internal/lab/devnet"
)

const (
	pollInterval   = 50 * time.Millisecond
	reportInterval = 200 * time.Millisecond
)

// totals sums the statuses of several nodes.
type totals struct {
	// unsettledCount is the nodes that do not vote, have not reconciled their range, or do not yet see every node as active.
	unsettledCount                                         int
	copyCount, surplusCount, prunedCount, unreclaimedBytes int64
}

func (t totals) isReclaimed() bool {
	return t.unsettledCount == 0 && t.surplusCount == 0 && t.unreclaimedBytes == 0
}

func (t totals) String() string {
	return fmt.Sprintf("copies %5d   surplus %5d   deleted %5d   not yet freed %7s   nodes catching up %2d",
		t.copyCount, t.surplusCount, t.prunedCount, formatBytes(t.unreclaimedBytes), t.unsettledCount)
}

func (r *run) sumStatuses(ctx context.Context, nodes []devnet.Node) (total totals, err error) {
	for _, node := range nodes {
		status, err := node.FetchStatus(ctx)
		if err != nil {
			return total, fmt.Errorf("%s: %w", node.Name, err)
		}
		if !status.Voting || !status.Synchronized || status.ActiveMemberCount != len(r.nodes) {
			total.unsettledCount++
		}
		total.copyCount += status.RecordCount
		total.surplusCount += status.SurplusCount
		total.prunedCount += status.PrunedCount
		total.unreclaimedBytes += status.UnreclaimedBytes
	}
	return total, nil
}

// waitUntil polls nodes until isDone accepts their totals. It writes changes to progress unless that is nil.
func (r *run) waitUntil(ctx context.Context, nodes []devnet.Node, progress io.Writer, isDone func(totals) bool) (totals, error) {
	var previous, reported totals
	var reportTime time.Time
	for startTime := time.Now(); ; time.Sleep(pollInterval) {
		total, err := r.sumStatuses(ctx, nodes)
		if err != nil {
			return total, fmt.Errorf("%w (last totals: %v)", err, previous)
		}
		previous = total
		if progress != nil && total != reported && (isDone(total) || time.Since(reportTime) >= reportInterval) {
			fmt.Fprintf(progress, "      %4.1f s   %v\n", time.Since(startTime).Seconds(), total)
			reported, reportTime = total, time.Now()
		}
		if isDone(total) {
			return total, nil
		}
	}
}

// measureDiskUsage returns the bytes that the filesystem has allocated to the data directories of nodes.
func measureDiskUsage(nodes []devnet.Node) (byteCount int64, err error) {
	for _, node := range nodes {
		err = errors.Join(err, filepath.WalkDir(node.DataDirectory, func(path string, _ fs.DirEntry, err error) error {
			var status syscall.Stat_t
			if err == nil {
				err = syscall.Lstat(path, &status)
			}
			byteCount += 512 * status.Blocks
			if errors.Is(err, fs.ErrNotExist) {
				return nil // The running node removed the file during the walk.
			}
			return err
		}))
	}
	return byteCount, err
}
