package health

import (
	"fmt"
	"slices"
	"strings"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// transientReasons are the reasons of a working member that gives no proof just after a change of members.
var transientReasons = []string{
	wire.StatusViewMismatch.String(), wire.StatusNotVoting.String(), wire.StatusUnknownPeer.String(), wire.StatusBusy.String(),
	api.ReasonIncomplete,
}

// HasTransientCause reports whether cell has a proof quorum once the members that are catching up have finished.
func HasTransientCause(cell api.BlockedCell) bool {
	faultyCount := 0
	for _, member := range cell.Members {
		if !slices.Contains(transientReasons, member.Reason) {
			faultyCount++
		}
	}
	return len(cell.Members) > 0 && faultyCount <= quorum.GroupSize-quorum.Proof
}

// HasBlockedCell reports whether one of cells is not merely waiting.
func HasBlockedCell(cells []api.BlockedCell) bool {
	return slices.ContainsFunc(cells, func(cell api.BlockedCell) bool { return !cell.IsWaiting })
}

// maxReasonLength bounds the reason in a report, in characters.
const maxReasonLength = 120

// SummarizeUnattributedCells counts those of cells that no member blocks, and returns their most frequent reason.
// Any member can read that, so it lacks the text of an error, which may have local paths.
func SummarizeUnattributedCells(cells []api.BlockedCell) (cellCount int, reason string) {
	countByReason := map[string]int{}
	for _, cell := range cells {
		if len(cell.Members) > 0 {
			continue
		}
		current, _, _ := strings.Cut(cell.Reason, ": ")
		if cellCount, countByReason[current] = cellCount+1, countByReason[current]+1; countByReason[current] > countByReason[reason] {
			reason = current
		}
	}
	return cellCount, limitReason(reason)
}

func limitReason(reason string) string { return fmt.Sprintf("%.*s", maxReasonLength, reason) }

// IsAllSurplusBlocked reports whether the latest attempt has failed for every surplus record of status.
func IsAllSurplusBlocked(status *api.Status) bool {
	var blockedCount int64
	for _, cell := range status.BlockedCells {
		blockedCount += cell.RecordCount
	}
	return blockedCount >= status.SurplusCount
}
