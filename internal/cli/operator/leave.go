package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/server/health"
)

const (
	// pollInterval is well below the time for which a departed node's gateway stays up.
	pollInterval = 200 * time.Millisecond
	// reportInterval is the shortest time between two progress reports.
	reportInterval = 2 * time.Second
)

// statusSource is the subset of the client that FollowLeave calls.
type statusSource interface {
	GetStatus(ctx context.Context) (api.Status, error)
}

// FollowLeave writes the progress of a leave that has started, and returns nil only after the node has reported its departure.
func FollowLeave(ctx context.Context, source statusSource, progress io.Writer) error {
	var lastReport string
	var lastReportTime time.Time
	for {
		status, err := source.GetStatus(ctx)
		switch {
		case ctx.Err() != nil:
			return fmt.Errorf("stopped following the leave, which continues on the node: %w", context.Cause(ctx))
		case err != nil:
			return fmt.Errorf("the node did not report the end of its leave; see its log: %w", err)
		case status.State == identity.StateDeparted && slices.ContainsFunc(status.Problems, func(problem api.Problem) bool { return problem.Code == health.CodeDiskFailed }):
			return errors.New("the node was evicted after its disk had failed, and cannot hand its records over")
		case health.HasLeft(status):
			if status.RecordCount > 0 {
				fmt.Fprintf(progress, "Warning: %d corrupt copies that nobody could prove stay on the node's disk\n", status.RecordCount)
			}
			for _, alarm := range status.Alarms {
				fmt.Fprintln(progress, "Warning:", escapeText(alarm))
			}
			return nil
		case status.State == identity.StateJoining || status.State == identity.StateActive:
			return fmt.Errorf("the node has cancelled its leave and is %s again, because concurrent leaves would have left fewer than %d active members on a ring; let one node leave at a time", status.State, quorum.GroupSize)
		case status.State != identity.StateLeaving:
			return fmt.Errorf("the node is %s with %d records, expected it to be leaving", escapeText(string(status.State)), status.RecordCount)
		}
		lines := []string{"Leaving: handing over the prune log"}
		for _, current := range status.Progress {
			if current.Activity == api.ActivityLeave {
				lines[0] = "Leaving: " + formatProgress(current)
			}
		}
		for _, alarm := range status.Alarms {
			lines = append(lines, escapeText(alarm))
		}
		if report := strings.Join(append(lines, describeBlockedCells(status.BlockedCells)...), "\n  "); report != lastReport && time.Since(lastReportTime) >= reportInterval {
			fmt.Fprintln(progress, report)
			lastReport, lastReportTime = report, time.Now()
		}
		time.Sleep(pollInterval)
	}
}
