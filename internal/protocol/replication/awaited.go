package replication

import (
	"cmp"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

// The reasons of the members that Service.ListAwaitedMembers adds to those of comparisons.
const (
	reasonStillJoining   = "still joining"
	reasonNoPingReply    = "no reply before the activation"
	reasonNoConfirmation = "no confirmation"
)

// maxAwaitedCount bounds the result of Service.ListAwaitedMembers.
const maxAwaitedCount = 64

// ListAwaitedMembers returns the members for which the node's join, confirmations and incomplete cells wait, ascending by position.
func (s *Service) ListAwaitedMembers() (awaited []api.BlockingMember) {
	localState := s.config.Membership.GetLocalState()
	awaited = s.Comparisons.ListAwaitedMembers(localState)
	for reason, positions := range map[string][]placement.Position{
		reasonStillJoining:   s.Joiner.ListAwaitedJoiners(localState.View),
		reasonNoPingReply:    s.config.Membership.ListUnreachedMembers(),
		reasonNoConfirmation: s.config.Membership.ListUnawareMembers(),
	} {
		for _, position := range positions {
			awaited = append(awaited, api.BlockingMember{Position: position, Reason: reason})
		}
	}
	slices.SortFunc(awaited, func(a, b api.BlockingMember) int {
		return cmp.Or(a.Position.Compare(b.Position), cmp.Compare(a.Reason, b.Reason))
	})
	awaited = slices.Compact(awaited)
	return awaited[:min(len(awaited), maxAwaitedCount)]
}
