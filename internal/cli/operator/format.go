package operator

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/server/health"
)

const maxListedCount = 10

// table is aligned text with a label in the first column.
type table struct{ *tabwriter.Writer }

func newTable(output io.Writer) table { return table{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)} }

func (t table) addRow(label, format string, values ...any) {
	fmt.Fprintf(t, "%s\t%s\n", label, fmt.Sprintf(format, values...))
}

// addLines labels the first of lines.
func (t table) addLines(label string, lines []string) {
	for _, line := range lines {
		t.addRow(label, "%s", line)
		label = ""
	}
}

func truncateList(items []string) []string {
	if len(items) <= maxListedCount {
		return items
	}
	return append(items[:maxListedCount:maxListedCount], fmt.Sprintf("and %d more (see --json)", len(items)-maxListedCount))
}

func formatPositions(positions []placement.Position) string {
	texts := make([]string, len(positions))
	for index, position := range positions {
		texts[index] = fmt.Sprintf("%.12s", position)
	}
	return strings.Join(truncateList(texts), ", ")
}

func formatHealth(verdict api.Health) string {
	if verdict == api.HealthOK {
		return string(verdict)
	}
	return strings.ToUpper(escapeText(string(verdict)))
}

func formatCopyShares(shares api.CopyShares) string {
	var parts []string
	for count, share := range slices.Backward(shares[:]) {
		if share > 0 {
			parts = append(parts, fmt.Sprintf("%d for %s", count, health.FormatShare(share)))
		}
	}
	return strings.Join(parts, ", ") + " of the keys"
}

func formatProgress(progress api.Progress) string {
	text := fmt.Sprintf("%s of %s (%d%%)", formatBytes(progress.DoneBytes), formatBytes(progress.TotalBytes), 100*progress.DoneBytes/max(1, progress.TotalBytes))
	if progress.BytesPerSecond == 0 {
		return text + ", waiting"
	}
	return fmt.Sprintf("%s at %s/s, %s left", text, formatBytes(progress.BytesPerSecond), formatSeconds(progress.SecondsLeft))
}

func formatSeconds(seconds int64) string {
	switch {
	case seconds < 120:
		return fmt.Sprintf("%d s", seconds)
	case seconds < 3600:
		return fmt.Sprintf("%d min", seconds/60)
	}
	return fmt.Sprintf("%d h %d min", seconds/3600, seconds/60%60)
}

func formatBytes(byteCount int64) string { return humanize.IBytes(uint64(max(0, byteCount))) }

func formatUsage(usedBytes, capacityBytes int64) string {
	return fmt.Sprintf("%s of %s used (%.1f%%)", formatBytes(usedBytes), formatBytes(capacityBytes), 100*float64(usedBytes)/float64(max(1, capacityBytes)))
}

func formatRecords(recordCount, byteCount int64) string {
	return fmt.Sprintf("%s (%s)", humanize.Comma(recordCount), formatBytes(byteCount))
}

func formatSurplus(recordCount, byteCount, ageSeconds int64) string {
	if ageSeconds == 0 {
		return formatRecords(recordCount, byteCount)
	}
	return fmt.Sprintf("%s, the oldest for %s", formatRecords(recordCount, byteCount), formatSeconds(ageSeconds))
}

// escapeText escapes control characters, because reasons can quote what other nodes sent.
func escapeText(text string) string {
	quoted := strconv.Quote(text)
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}
