package capacity

import (
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
)

// Sample is the state of the network at one time. Bytes are means per online node.
type Sample struct {
	Hours        float64 `json:"hours"`
	OnlineCount  float64 `json:"online_count"`
	JoiningShare float64 `json:"joining_share"`
	MeanFill     float64 `json:"mean_fill"`
	FullestFill  float64 `json:"fullest_fill"`
	// FullShare is the fraction of nodes that have no space for another range.
	FullShare float64 `json:"full_share"`
	// SurplusBytes is the backlog of pruning, and RepairBytes what active nodes still have to fetch.
	SurplusBytes float64 `json:"surplus_bytes"`
	RepairBytes  float64 `json:"repair_bytes"`
	SpareBytes   float64 `json:"spare_bytes"`
	// The fractions of keys with fewer than 5 live copies, and with fewer than 5 group members online.
	UnderReplicatedShare float64 `json:"under_replicated_share"`
	UnwritableShare      float64 `json:"unwritable_share"`
}

func (s *Sample) listFields() []*float64 {
	return []*float64{&s.Hours, &s.OnlineCount, &s.JoiningShare, &s.MeanFill, &s.FullestFill, &s.FullShare, &s.SurplusBytes, &s.RepairBytes, &s.SpareBytes, &s.UnderReplicatedShare, &s.UnwritableShare}
}

// Distribution summarizes durations. Its quantiles are at most 1% too high.
type Distribution struct {
	Count         int64   `json:"count"`
	MedianSeconds float64 `json:"median_seconds"`
	P99Seconds    float64 `json:"p99_seconds"`
	MaxSeconds    float64 `json:"max_seconds"`
	// LateShare is the fraction above 30 minutes.
	LateShare float64 `json:"late_share"`
}

// Result is the output of a simulation. Means, totals and distributions cover the second half of churn,
// or the whole of a run without churn, whose rates are zero.
type Result struct {
	Config Config `json:"config"`
	// HasCollapsed reports that the run was stopped because 1% of the archive was lost or under 20% of the nodes were active.
	HasCollapsed bool   `json:"has_collapsed"`
	Mean         Sample `json:"mean"`
	// Final is the state at the end of the run. Surplus in it can never be reclaimed.
	Final Sample `json:"final"`

	// PeakFill, FewestLiveCopies and LostShare cover the whole run.
	PeakFill         float64 `json:"peak_fill"`
	FewestLiveCopies int     `json:"fewest_live_copies"`
	LostShare        float64 `json:"lost_share"`

	// ReclaimTime is from a range becoming surplus, or from the return that causes that, to its deletion.
	// ProofTime leaves out the wait for the take-over and for 6 group
	// members to hold the range, so it depends on disks and not on links.
	ReclaimTime Distribution `json:"reclaim_time"`
	ProofTime   Distribution `json:"proof_time"`
	// FinalReclaimTime is ReclaimTime for the deletions after the end of churn, counted from then at the earliest.
	FinalReclaimTime Distribution `json:"final_reclaim_time"`
	// ReturnedByteTime is ReclaimTime for the surplus that returns cause.
	ReturnedByteTime Distribution `json:"returned_byte_time"`
	// ReturnTime is from a return to its last freed byte, for returns that free at least half of a mean node's data.
	ReturnTime Distribution `json:"return_time"`
	// TakeOverTime is from a join, or a return after an eviction, to the activation.
	TakeOverTime Distribution `json:"take_over_time"`

	TransferredBytes float64 `json:"transferred_bytes"`
	ReclaimedBytes   float64 `json:"reclaimed_bytes"`
	// TransferMegabits and GossipKilobits are per second, per node and in each direction.
	TransferMegabits       float64 `json:"transfer_megabits"`
	MemberRecordsPerSecond float64 `json:"member_records_per_second"`
	GossipKilobits         float64 `json:"gossip_kilobits"`
	// GossipCoreShare is the fraction of a core with which each node verifies the signatures of member records.
	GossipCoreShare float64 `json:"gossip_core_share"`

	// SettleSeconds is from the end of churn to the last take-over step or deletion.
	SettleSeconds float64 `json:"settle_seconds"`

	Samples []Sample `json:"samples"`
}

func formatSeconds(value seconds) string {
	switch duration := time.Duration(value * float64(time.Second)); {
	case duration < 2*time.Minute:
		return fmt.Sprintf("%.3g s", value)
	case duration < 2*time.Hour:
		return fmt.Sprintf("%.0f min", duration.Minutes())
	default:
		return fmt.Sprintf("%.1f h", duration.Hours())
	}
}

func formatBytes(bytes float64) string { return humanize.SIWithDigits(bytes, 1, "B") }

// String returns the quantiles, or "none" for an empty distribution.
func (d Distribution) String() string {
	if d.Count == 0 {
		return "none"
	}
	return fmt.Sprintf("median %s, p99 %s, max %s", formatSeconds(d.MedianSeconds), formatSeconds(d.P99Seconds), formatSeconds(d.MaxSeconds))
}

// WriteText writes the result as a table.
func (r Result) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	writeRow := func(label, format string, arguments ...any) {
		fmt.Fprintf(table, label+"\t"+format+"\n", arguments...) // Flush returns any error.
	}
	config := r.Config
	writeRow("Simulated", "%d nodes of %s, %s records of %s, %g Mbit/s, %s, %d rings", config.NodeCount, formatBytes(float64(config.CapacityBytes)),
		humanize.Comma(config.RecordCount), formatBytes(float64(config.MeanRecordBytes)), config.LinkMegabits, config.Disk, config.RingCount)
	writeRow("Fewest live copies", "%d; %.3g%% of the archive lost", r.FewestLiveCopies, 100*r.LostShare)
	if r.HasCollapsed {
		writeRow("Collapsed", "after %.0f h, with %.0f%% of the nodes joining: this hardware cannot sustain this churn", r.Final.Hours, 100*r.Final.JoiningShare)
		return table.Flush()
	}
	writeRow("Disk fill", "mean %.1f%%, fullest node %.1f%%, peak %.1f%%; %.2g%% of nodes full", 100*r.Mean.MeanFill, 100*r.Mean.FullestFill, 100*r.PeakFill, 100*r.Mean.FullShare)
	writeReclaimTime := func(label string, times Distribution) {
		writeRow(label, "%v; %.3g%% over 30 min", times, 100*times.LateShare)
	}
	writeReclaimTime("Time to reclaim", r.ReclaimTime)
	writeReclaimTime("  once provable", r.ProofTime)
	writeReclaimTime("  caused by returns", r.ReturnedByteTime)
	writeReclaimTime("  per large return", r.ReturnTime)
	writeRow("Take-over time", "%v", r.TakeOverTime)
	writeRow("Totals", "%s transferred, %s reclaimed", formatBytes(r.TransferredBytes), formatBytes(r.ReclaimedBytes))
	if config.ChurnDuration > 0 {
		writeRow("Churn", "%.3g%% per hour for %s, %.3g%% of departures return; %.0f nodes online, %.1f%% joining",
			100*config.ChurnPerHour, formatSeconds(config.ChurnDuration.Seconds()), 100*config.ReturnShare, r.Mean.OnlineCount, 100*r.Mean.JoiningShare)
		writeRow("Keys", "%.2g%% under 5 live copies, %.2g%% unwritable", 100*r.Mean.UnderReplicatedShare, 100*r.Mean.UnwritableShare)
		writeRow("Backlog per node", "%s to prune, %s to repair", formatBytes(r.Mean.SurplusBytes), formatBytes(r.Mean.RepairBytes))
		if config.SpareBytes > 0 {
			writeRow("Spare per node", "%s, which is never freed", formatBytes(r.Mean.SpareBytes))
		}
		writeRow("Bandwidth per node", "%.1f Mbit/s each way", r.TransferMegabits)
		writeRow("Gossip per node", "%.1f member records/s, %.0f kbit/s each way, %.2g%% of a core", r.MemberRecordsPerSecond, r.GossipKilobits, 100*r.GossipCoreShare)
		writeReclaimTime("Reclaim after churn", r.FinalReclaimTime)
	}
	writeRow("Settled", "after %s, with %.3g%% of the nodes still joining and %s of surplus per node",
		formatSeconds(r.SettleSeconds), 100*r.Final.JoiningShare, formatBytes(r.Final.SurplusBytes))
	return table.Flush()
}
