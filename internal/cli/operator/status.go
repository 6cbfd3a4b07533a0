// Package operator presents the status of a node and of the network to a person, and finds a local node's gateway and credential.
package operator

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/server/health"
)

var activityLabels = map[api.Activity]string{
	api.ActivityJoin: "Joining", api.ActivityReturn: "Returning", api.ActivityRepair: "Repairing", api.ActivityLeave: "Leaving", api.ActivityReclaim: "Reclaiming",
}

// WriteStatus writes status as aligned text. Positions and keys in lists are cut to 12 digits.
func WriteStatus(output io.Writer, status api.Status) error {
	table := newTable(output)
	table.addRow("Health", "%s", formatHealth(status.Health))
	for _, problem := range status.Problems {
		table.addLines("", []string{"- " + escapeText(problem.Summary), "  " + escapeText(problem.Advice)})
	}
	for _, progress := range status.Progress {
		table.addRow(cmp.Or(activityLabels[progress.Activity], "Progress"), "%s", formatProgress(progress))
	}
	table.addRow("Freed", "%s in %s deletions", formatBytes(status.FreedBytes), humanize.Comma(status.PrunedCount))
	if status.UnreclaimedBytes > 0 {
		table.addRow("Being freed", "%s", formatBytes(status.UnreclaimedBytes))
	}
	table.addRow("Disk", "%s", formatUsage(status.UsedBytes, status.CapacityBytes))
	if status.UploadAllowanceBytes > 0 {
		table.addRow("Uploaded", "%s in the last day", formatAllowance(status.UploadedBytes, status.UploadAllowanceBytes))
	}
	table.addRow("Records", "%s", formatRecords(status.RecordCount, status.RecordBytes))
	if status.ReplacedCount > 0 {
		table.addRow("Replaced", "%s, the last on %s", english.Plural(int(status.ReplacedCount), "damaged copy", "damaged copies"), status.LastReplacedAt.Format(time.DateOnly))
	}
	if status.LiveCopyShares != (api.CopyShares{}) {
		table.addRow("Live copies", "%s", formatCopyShares(status.LiveCopyShares))
	}
	if len(status.UnreachableNeighbors) > 0 {
		table.addRow("Unreachable", "%s", formatPositions(status.UnreachableNeighbors))
	}
	voting := "voting"
	if !status.Voting {
		voting = "not voting: " + escapeText(status.NotVotingReason)
	}
	table.addRow("State", "%s, %s", escapeText(string(status.State)), voting)
	table.addRow("Network", "%s active members in the table; this node keeps %s of all keys",
		humanize.Comma(int64(status.ActiveMemberCount)), health.FormatShare(health.NewSpans(status.Responsibility).GetShare()))
	table.addRow("Position", "%s", status.Position)
	if status.Domain != "" {
		table.addRow("Domain", "%s", escapeText(status.Domain))
	}
	table.addRow("Version", "%s", formatVersion(status.Version))
	if status.SpareCount > 0 {
		table.addRow("Spare", "%s, kept for the next departure", formatRecords(status.SpareCount, status.SpareBytes))
	}
	table.addRow("Surplus", "%s%s", formatSurplus(status.SurplusCount, status.SurplusBytes, status.SurplusAgeSeconds), describeSurplus(status))
	table.addLines("", describeBlockedCells(status.BlockedCells))
	return table.Flush()
}

func describeSurplus(status api.Status) string {
	switch {
	case status.SurplusCount == 0:
		return ""
	case health.HasBlockedCell(status.BlockedCells):
		return "; not pruned because:"
	case len(status.BlockedCells) > 0:
		return "; waiting for its holders, as is normal after a change of members:"
	case !status.Voting && status.State == identity.StateActive:
		return "; no audit has failed, but the node is not voting"
	}
	return "; no audit has failed, pruning is in progress"
}

// describeBlockedCells returns one line for each of the first cells, followed by an indented line for each member that blocks it.
func describeBlockedCells(cells []api.BlockedCell) (lines []string) {
	descriptions := make([]string, len(cells))
	for index, cell := range cells {
		descriptions[index] = fmt.Sprintf("%s records in %.12s-%.12s: %s", humanize.Comma(cell.RecordCount), cell.Range.First, cell.Range.Last, escapeText(cell.Reason))
		for _, member := range cell.Members {
			descriptions[index] += fmt.Sprintf("\n  member %.12s: %s", member.Position, escapeText(member.Reason))
		}
	}
	for _, description := range truncateList(descriptions) {
		lines = append(lines, strings.Split(description, "\n")...)
	}
	return lines
}
