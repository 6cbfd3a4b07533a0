// Package repairpolicy decides when a node copies a deferred cell, and how many spare copies it keeps.
// The daemon and the capacity model both use it. It performs no I/O, and no safety rule depends on it.
package repairpolicy

import "github.com/fenwick-commons/fenwick/internal/core/quorum"

// PartCount is the number of parts of a provisional copy, which can stop after each.
const PartCount = 16

// maxScore bounds the silences that a SilenceHistory needs to change its prediction.
const maxScore = 4

// SilenceHistory has how the latest silences that a node's polls found have ended. The zero value predicts no eviction.
type SilenceHistory struct {
	// score is the evictions less the recoveries, saturated at maxScore in both directions.
	score int8
}

// AddEviction records that a silent member was evicted.
func (h *SilenceHistory) AddEviction() { h.score = min(h.score+1, maxScore) }

// AddRecovery records that a silent member has answered again.
func (h *SilenceHistory) AddRecovery() { h.score = max(h.score-1, -maxScore) }

// Group is what a poll has shown about the other members of the group of a deferred cell.
type Group struct {
	// HolderCount is the members that have the cell or are copying it, and SilentCount those that have not answered.
	HolderCount, SilentCount int
	// IsEvictionOverdue reports that a member has been silent for a departure timeout, so that its eviction may never come.
	IsEvictionOverdue bool
}

// Action is what a node does about a deferred cell before its deadline.
type Action uint8

const (
	// ActionWait copies nothing until the next poll.
	ActionWait Action = iota
	// ActionCopyPart continues a provisional copy: the cell stays deferred, and the node decides again after one part.
	ActionCopyPart
	// ActionRepair ends the deferral.
	ActionRepair
)

// ChooseAction never ends a deferral because of a silence, which may be a pause. It copies meanwhile if the silence is
// probably a departure, or if too few members answer for a write. See journal/decisions/silent-members.md.
func ChooseAction(group Group, history SilenceHistory) Action {
	switch {
	case group.HolderCount >= quorum.Proof:
		return ActionWait
	case group.HolderCount+group.SilentCount < quorum.Proof:
		return ActionRepair
	case history.score > 0 || group.IsEvictionOverdue || group.HolderCount+1 < quorum.Write:
		return ActionCopyPart
	}
	return ActionWait
}
