package operator

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/server/health"
)

// WriteNetworkStatus writes status as aligned text, with the first maxListedCount members that have each problem.
func WriteNetworkStatus(output io.Writer, status api.NetworkStatus) error {
	table := newTable(output)
	table.addRow("Health", "%s: %s", formatHealth(status.Health), escapeText(status.Summary))
	table.addRow("Live copies", "%s", formatCopyShares(status.LiveCopyShares))
	table.addRow("Members", "%s, of which %d are unreachable", humanize.Comma(int64(status.MemberCount)), status.UnreachableCount)
	if status.UnsurveyedCount > 0 {
		table.addRow("", "%d were not asked in time, and their copies are not counted; run this again", status.UnsurveyedCount)
	}
	table.addVersions(status)
	table.addRow("Disks", "%s", formatUsage(status.UsedBytes, status.CapacityBytes))
	if unusableBytes := status.RawCapacityBytes - status.CapacityBytes; unusableBytes > status.RawCapacityBytes/100 {
		table.addRow("", "another %s cannot be used, because uploads fail once the fullest members are full", formatBytes(unusableBytes))
	}
	table.addDomains(status.Domains)
	table.addUploads(status.Uploads)
	table.addRow("Surplus", "%s", formatSurplus(status.SurplusCount, status.SurplusBytes, status.SurplusAgeSeconds))
	table.addRow("Blocked cells", "%d", status.BlockedCellCount)
	linesByCode := map[api.ProblemCode][]string{}
	for _, node := range status.Nodes {
		for _, code := range slices.Compact(slices.Sorted(slices.Values(node.Problems))) {
			line := fmt.Sprintf("%.12s  %s, %s", node.Position, escapeText(string(node.State)), formatVersion(node.Version))
			if code == health.CodePruningBlocked {
				line += describeBlockedNode(node)
			}
			linesByCode[code] = append(linesByCode[code], line)
		}
	}
	for _, code := range slices.Sorted(maps.Keys(linesByCode)) {
		table.addLines(fmt.Sprintf("%s (%d)", escapeText(strings.ReplaceAll(string(code), "_", " ")), len(linesByCode[code])), truncateList(linesByCode[code]))
	}
	return table.Flush()
}

// describeBlockedNode returns a clause for the cells of node that members block, and one for the others.
func describeBlockedNode(node api.NodeSummary) (text string) {
	otherCount := node.BlockedCellCount
	if len(node.BlockedBy) > 0 {
		otherCount = node.UnattributedCellCount
		text = fmt.Sprintf("; %s proofs from %s", english.Plural(node.BlockedCellCount-otherCount, "cell lacks", "cells lack"), formatPositions(node.BlockedBy))
	}
	if otherCount > 0 {
		reason := cmp.Or(escapeText(node.UnattributedReason), "see that node's status")
		text += fmt.Sprintf("; %s blocked: %s", english.Plural(otherCount, "cell is", "cells are"), reason)
	}
	return text
}

func formatVersion(version string) string { return cmp.Or(escapeText(version), "unknown version") }

// WriteVersions writes the feature level and the versions of status as aligned text.
func WriteVersions(output io.Writer, status api.NetworkStatus) error {
	table := newTable(output)
	table.addRow("Members", "%s, of which %d did not report", humanize.Comma(int64(status.MemberCount)), status.UnreachableCount+status.UnsurveyedCount)
	table.addVersions(status)
	return table.Flush()
}

func (t table) addVersions(status api.NetworkStatus) {
	var versions, levels []string
	for _, version := range slices.Sorted(maps.Keys(status.VersionCounts)) {
		versions = append(versions, fmt.Sprintf("%s (%d)", formatVersion(version), status.VersionCounts[version]))
	}
	for _, level := range slices.Sorted(maps.Keys(status.MaxFeatureLevelCounts)) {
		levels = append(levels, fmt.Sprintf("level %d (%d)", level, status.MaxFeatureLevelCounts[level]))
	}
	t.addRow("Versions", "%s", strings.Join(versions, ", "))
	t.addRow("Feature level", "%d; members support up to %s", status.FeatureLevel, strings.Join(levels, ", "))
}

func (t table) addDomains(domains api.Domains) {
	largest := domains.Largest
	if largest == nil {
		return
	}
	t.addRow("Domains", "%s; %s of all keys have more than 2 holders in one",
		humanize.Comma(int64(domains.Count)), health.FormatShare(domains.ViolatingKeyShare))
	t.addRow("Largest domain", "%s, with %s members and %s of the network",
		escapeText(largest.Name), humanize.Comma(int64(largest.MemberCount)), health.FormatShare(largest.Share))
	t.addRow("If it is lost", "%s of all keys are lost, and %s accept no uploads until its members are evicted",
		health.FormatShare(largest.RemainingCopyShares[0]), health.FormatShare(largest.UnwritableShare))
	t.addRow("", "live copies: %s", formatCopyShares(largest.RemainingCopyShares))
}

func (t table) addUploads(uploads api.Uploads) {
	forecast := ""
	if seconds := uploads.FullInSeconds; seconds != nil {
		forecast = "; at that rate the archive is full in " + formatForecast(*seconds)
	}
	t.addRow("Uploads", "%s in the last day%s", formatBytes(uploads.UploadedBytes), forecast)
	var lines []string
	for _, uploader := range uploads.TopUploaders {
		line := fmt.Sprintf("%.12s  %s", uploader.Position, formatAllowance(uploader.UploadedBytes, uploader.AllowanceBytes))
		if uploader.Domain != "" {
			line += ", domain " + escapeText(uploader.Domain)
		}
		if uploader.IsOverAllowance {
			line += "; REFUSED, because its holders have counted far more"
		}
		lines = append(lines, line)
	}
	t.addLines("Top uploaders", lines)
}

func formatAllowance(uploadedBytes, allowanceBytes int64) string {
	if allowanceBytes == 0 {
		return formatBytes(uploadedBytes) + ", unlimited"
	}
	return formatBytes(uploadedBytes) + " of " + formatBytes(allowanceBytes)
}

func formatForecast(seconds int64) string {
	const secondsPerDay = 24 * 60 * 60
	if seconds >= 2*secondsPerDay {
		return humanize.Comma(seconds/secondsPerDay) + " days"
	}
	return (time.Duration(seconds) * time.Second).String()
}
