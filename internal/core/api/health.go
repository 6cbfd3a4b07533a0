package api

import (
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
)

// Health is a verdict on a node, a problem or the archive.
type Health string

// The verdicts.
const (
	HealthOK       Health = "ok"
	HealthWarning  Health = "warning"
	HealthCritical Health = "critical"
)

// GetSeverity returns 0 for HealthOK, 1 for HealthWarning and 2 for any other value.
func (h Health) GetSeverity() int {
	switch h {
	case HealthOK:
		return 0
	case HealthWarning:
		return 1
	}
	return 2
}

// ProblemCode names a kind of Problem. docs/health.md lists the values.
type ProblemCode string

// Problem is a condition of a node. One with HealthOK is part of normal operation.
type Problem struct {
	Code   ProblemCode `json:"code"`
	Health Health      `json:"health"`
	// Summary says what the condition means, and Advice whether and how to act.
	Summary string `json:"summary"`
	Advice  string `json:"advice"`
}

// Activity is a long-running job of a node.
type Activity string

// The activities.
const (
	ActivityJoin    Activity = "join"
	ActivityReturn  Activity = "return"
	ActivityRepair  Activity = "repair"
	ActivityLeave   Activity = "leave"
	ActivityReclaim Activity = "reclaim"
)

// Progress says how far an activity has got. The total of one that fetches records is an estimate.
type Progress struct {
	Activity       Activity `json:"activity"`
	DoneBytes      int64    `json:"done_bytes"`
	TotalBytes     int64    `json:"total_bytes"`
	BytesPerSecond int64    `json:"bytes_per_second"`
	// SecondsLeft is zero while the rate is.
	SecondsLeft int64 `json:"seconds_left,omitempty"`
}

// CopyShares has, at each index, the fraction of some keys that have that many live copies.
type CopyShares [quorum.GroupSize + 1]float64

// SumBelow returns the fraction of the keys with fewer than copyCount live copies.
func (s CopyShares) SumBelow(copyCount int) (share float64) {
	for _, part := range s[:copyCount] {
		share += part
	}
	return share
}

// Assessment is the part of a Status that is derived from the rest, from its history and from probes of other members.
type Assessment struct {
	// Health is the worst among Problems, which are in descending order of severity.
	Health   Health     `json:"health"`
	Problems []Problem  `json:"problems"`
	Progress []Progress `json:"progress"`
	Version  string     `json:"version"`
	// FreedBytes is the record bytes pruned whose space the filesystem has got back, across restarts.
	FreedBytes int64 `json:"freed_bytes"`
	// ReplacedCount is the number of damaged copies that good ones have replaced, across restarts. LastReplacedAt is zero without any.
	ReplacedCount  int64     `json:"replaced_count"`
	LastReplacedAt time.Time `json:"last_replaced_at,omitzero"`
	// UsableCapacityBytes is the capacity, or the used and the free space of the filesystem if that is less.
	UsableCapacityBytes int64 `json:"usable_capacity_bytes"`
	// SurplusAgeSeconds is for how long this process has had its oldest surplus.
	SurplusAgeSeconds int64 `json:"surplus_age_seconds"`
	// LiveCopyShares describes the keys that the node keeps.
	LiveCopyShares CopyShares `json:"live_copy_shares"`
	// NeighborCount is the number of members that share keys with the node.
	NeighborCount        int                  `json:"neighbor_count"`
	UnreachableNeighbors []placement.Position `json:"unreachable_neighbors"`
	RecentRequests       RecentRequests       `json:"recent_requests"`
}

// NetworkStatus describes the whole archive. Its totals cover the members that reported.
type NetworkStatus struct {
	Health         Health     `json:"health"`
	Summary        string     `json:"summary"`
	LiveCopyShares CopyShares `json:"live_copy_shares"`
	MemberCount    int        `json:"member_count"`
	// UnsurveyedCount is the members that were not asked, because a member that relayed the survey failed.
	UnreachableCount  int            `json:"unreachable_count"`
	UnsurveyedCount   int            `json:"unsurveyed_count"`
	VersionCounts     map[string]int `json:"version_counts"`
	UsedBytes         int64          `json:"used_bytes"`
	CapacityBytes     int64          `json:"capacity_bytes"`
	SurplusCount      int64          `json:"surplus_count"`
	SurplusBytes      int64          `json:"surplus_bytes"`
	SurplusAgeSeconds int64          `json:"surplus_age_seconds"`
	BlockedCellCount  int            `json:"blocked_cell_count"`
	// RawCapacityBytes is the sum of the members' capacities, whereas CapacityBytes is what their shares take until uploads fail.
	RawCapacityBytes int64 `json:"raw_capacity_bytes"`
	// UnwritableShare is the fraction of all keys whose group has too many members that are full, unreachable or without a disk.
	UnwritableShare float64        `json:"unwritable_share"`
	RecentRequests  RecentRequests `json:"recent_requests"`
	// FeatureLevel is the network's. MaxFeatureLevelCounts counts the members by the highest that they support.
	FeatureLevel          identity.FeatureLevel         `json:"feature_level"`
	MaxFeatureLevelCounts map[identity.FeatureLevel]int `json:"max_feature_level_counts"`
	Uploads               Uploads                       `json:"uploads"`
	Domains               Domains                       `json:"domains"`
	// Nodes has the members that have a problem of their own, in ascending order of position.
	Nodes []NodeSummary `json:"nodes"`
}

// NodeSummary is one member in a NetworkStatus.
type NodeSummary struct {
	Position placement.Position `json:"position"`
	State    identity.State     `json:"state"`
	// Version is empty if it is unknown.
	Version          string        `json:"version"`
	Health           Health        `json:"health"`
	Problems         []ProblemCode `json:"problems"`
	BlockedCellCount int           `json:"blocked_cell_count,omitempty"`
	// BlockedBy has some of the members without whose proofs those cells cannot be pruned.
	BlockedBy []placement.Position `json:"blocked_by,omitempty"`
	// UnattributedCellCount is the part of those cells that names no member, and UnattributedReason the most frequent cause there.
	UnattributedCellCount int    `json:"unattributed_cell_count,omitempty"`
	UnattributedReason    string `json:"unattributed_reason,omitempty"`
}
