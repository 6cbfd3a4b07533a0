package bench

import (
	"context"
	"encoding/csv"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/platform/outputfile"
)

// sampleInterval costs each node 4 status requests a second.
const sampleInterval = 250 * time.Millisecond

// recordTimeline runs phase, and then writes to path a CSV row for each sampleInterval of it, unless path is empty.
func (c *cluster) recordTimeline(ctx context.Context, path string, phase func() error) error {
	if path == "" {
		return phase()
	}
	if err := outputfile.CheckOverwrite(path, nil); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	finished := make(chan error, 1)
	go func() {
		rows, err := c.sampleTimeline(ctx)
		finished <- errors.Join(err, writeTimeline(path, rows))
	}()
	err := phase()
	cancel()
	return errors.Join(err, <-finished)
}

// sampleTimeline returns once ctx is done.
func (c *cluster) sampleTimeline(ctx context.Context) (rows [][]Figure, err error) {
	first, err := ReadMachineSample(c.session.directory)
	initial, _ := getStatuses(ctx, c.listRunning()) // A node that does not answer counts as zero.
	for previous, ticks := first, time.Tick(sampleInterval); err == nil; {
		<-ticks
		var current MachineSample
		current, err = ReadMachineSample(c.session.directory)
		statuses, _ := getStatuses(ctx, c.listRunning())
		if ctx.Err() != nil {
			break
		}
		elapsed := []Figure{{"seconds", current.takenAt.Sub(first.takenAt).Seconds()}}
		rows, previous = append(rows, slices.Concat(elapsed, computeProgress(initial, statuses), current.computeFigures(previous))), current
	}
	return rows, err
}

// computeProgress returns the nodes' totals since initial, and the work that statuses show as pending.
func computeProgress(initial, statuses []api.Status) []Figure {
	var unsynchronizedCount, blockedCellCount, unreclaimedBytes float64
	for _, status := range statuses {
		if checkSynchronized(nil, status) != nil {
			unsynchronizedCount++
		}
		blockedCellCount, unreclaimedBytes = blockedCellCount+float64(len(status.BlockedCells)), unreclaimedBytes+float64(status.UnreclaimedBytes)
	}
	total := sumActivity(initial, statuses)
	return []Figure{
		{"moved_mb", total.movedBytes / 1e6}, {"proved_mb", total.provedBytes / 1e6}, {"deleted_mb", total.prunedBytes / 1e6},
		{"unreclaimed_mb", unreclaimedBytes / 1e6}, {"unsynchronized_node_count", unsynchronizedCount},
		{"blocked_cell_count", blockedCellCount}, {"failed_audit_count", total.failedAuditCount},
	}
}

func writeTimeline(path string, rows [][]Figure) error {
	var lines [][]string
	for index, row := range rows {
		var names, values []string
		for _, figure := range row {
			names, values = append(names, figure.Name), append(values, formatValue(figure.Value))
		}
		if index == 0 {
			lines = append(lines, names)
		}
		lines = append(lines, values)
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(csv.NewWriter(file).WriteAll(lines), file.Close())
}
