// Package operator presents a node's status and the progress of its leave to a person.
package operator

import (
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/fenwick-commons/fenwick/internal/api"
	"github.com/fenwick-commons/fenwick/internal/identity"
	"github.com/fenwick-commons/fenwick/internal/record"
)

// WriteStatus writes status as aligned text. Positions and keys in lists are cut to 12 digits.
func WriteStatus(output io.Writer, status api.Status) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	writeRow := func(label, format string, values ...any) { fmt.Fprintf(table, label+"\t"+format+"\n", values...) }
	voting := "voting"
	if !status.Voting {
		voting = "not voting: " + escapeText(status.NotVotingReason)
	}
	writeRow("Position", "%s", status.Position)
	writeRow("State", "%s, %s", escapeText(string(status.State)), voting)
	writeRow("Network", "%s active members", humanize.Comma(int64(status.ActiveMemberCount)))
	writeRow("Key range", "%s", formatRanges(status.Responsibility))
	writeRow("Disk", "%s of %s used (%.1f%%)", formatBytes(status.UsedBytes), formatBytes(status.CapacityBytes), 100*float64(status.UsedBytes)/float64(max(1, status.CapacityBytes)))
	writeRow("Records", "%s", formatRecords(status.RecordCount, status.RecordBytes))
	if status.DamagedCount+status.WantedCount > 0 {
		writeRow("Awaiting repair", "%s damaged, %s missing", humanize.Comma(status.DamagedCount), humanize.Comma(status.WantedCount))
	}
	writeRow("Pruned", "%s in total", humanize.Comma(status.PrunedCount))
	if status.UnreclaimedBytes > 0 {
		writeRow("Being freed", "%s", formatBytes(status.UnreclaimedBytes))
	}
	writeRow("Surplus", "%s%s", formatRecords(status.SurplusCount, status.SurplusBytes), describeSurplus(status))
	for _, line := range describeBlockedCells(status.BlockedCells) {
		writeRow("", "%s", line)
	}
	for _, alarm := range status.Alarms {
		writeRow("ALARM", "%s", escapeText(alarm))
	}
	return table.Flush()
}

func describeSurplus(status api.Status) string {
	switch {
	case status.SurplusCount == 0:
		return ""
	case len(status.BlockedCells) > 0:
		return "; not pruned because:"
	case !status.Voting && status.State == identity.StateActive:
		return "; no audit has failed, but the node is not voting"
	}
	return "; no audit has failed, pruning is in progress"
}

// describeBlockedCells returns one line for each cell, followed by an indented line for each member that blocks it.
func describeBlockedCells(cells []api.BlockedCell) (lines []string) {
	for _, cell := range cells {
		lines = append(lines, fmt.Sprintf("%s records in %s: %s", humanize.Comma(cell.RecordCount), formatRanges(record.RangeSet{cell.Range}), escapeText(cell.Reason)))
		for _, member := range cell.Members {
			lines = append(lines, fmt.Sprintf("  member %.12s: %s", member.Position, escapeText(member.Reason)))
		}
	}
	return lines
}

func formatRanges(ranges record.RangeSet) string {
	if len(ranges) == 0 {
		return "none"
	}
	texts := make([]string, len(ranges))
	for index, bounds := range ranges {
		texts[index] = fmt.Sprintf("%.12s-%.12s", bounds.First, bounds.Last)
	}
	return strings.Join(texts, ", ")
}

func formatBytes(byteCount int64) string { return humanize.IBytes(uint64(max(0, byteCount))) }

func formatRecords(recordCount, byteCount int64) string {
	return fmt.Sprintf("%s (%s)", humanize.Comma(recordCount), formatBytes(byteCount))
}

// escapeText escapes control characters, because reasons can quote what other nodes sent.
func escapeText(text string) string {
	quoted := strconv.Quote(text)
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}
