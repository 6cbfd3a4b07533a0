package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// Behind a partition, each lease that ends takes others with it up to a lease duration later. Evictions must not follow each other faster.

// learnedEviction is the eviction of an active member, and the time at which the node stored it.
type learnedEviction struct {
	position  placement.Position
	learnedAt sched.Instant
}

// noteRecentEviction adds the eviction in member to recentEvictions, unless it served on no panel. The caller holds mutex.
func (g *leaseGrantor) noteRecentEviction(member *identity.Member) {
	if g.dropOldEvictions(); member.State == identity.StateActive {
		g.recentEvictions = append(g.recentEvictions, learnedEviction{member.Position(), g.runtime.Now()})
	}
}

// dropOldEvictions requires mutex.
func (g *leaseGrantor) dropOldEvictions() {
	for len(g.recentEvictions) > 0 && g.runtime.Now().Sub(g.recentEvictions[0].learnedAt) >= g.network.LeaseDuration() {
		g.recentEvictions = g.recentEvictions[1:]
	}
}

// countRecentlyEvicted returns lease.EvictionTally.RecentlyEvictedCount for votes from the panel of subject in view, which has panelSize members.
func (g *leaseGrantor) countRecentlyEvicted(view *View, subject placement.Position, panelSize int, votes []identity.EvictionVote) int {
	g.mutex.Lock()
	g.dropOldEvictions()
	var positions []placement.Position
	for _, recent := range g.recentEvictions {
		positions = append(positions, recent.position)
	}
	if g.mutex.Unlock(); len(positions) == 0 {
		return 0
	}
	nonSigners := slices.DeleteFunc(view.SelectPanelWithFormer(subject, positions), func(position placement.Position) bool {
		return slices.ContainsFunc(votes, func(vote identity.EvictionVote) bool { return vote.Signer == position })
	})
	return max(len(nonSigners)-(panelSize-len(votes)), 0)
}
