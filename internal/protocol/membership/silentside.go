package membership

import (
	"maps"
	"math"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
)

// Silent members may be running behind a partition. They can have grants only from each other, and from the evicted and revoked members
// that they still regard as active. Their panels count those, and so can show that a silent member holds no lease.

// maxSilentCount silent members are the most of which any can be short of a lease with the grants of all others.
var maxSilentCount = quorum.OverOneThird(quorum.PanelSize)

// missedRemovalsByGrantee has an entry for each grantee that has sent a heartbeat with this node's table and tombstones,
// and those that removalCountCopier has copied.
type missedRemovalsByGrantee map[placement.Position]lease.MissedRemovals

// addMember counts member, which supersedes previous in the table. previous is nil for an unknown member.
// It reports whether member counts as an eviction.
func (m missedRemovalsByGrantee) addMember(member, previous *identity.Member) (isEviction bool) {
	mayHaveBeenActive := previous == nil || previous.IsPresent()
	isEviction = len(member.Evictions) > 0 && (mayHaveBeenActive || previous.Incarnation < member.Incarnation)
	for position, missed := range m {
		if member.State == identity.StateRevoked && mayHaveBeenActive {
			missed.RevokedCount = min(missed.RevokedCount, math.MaxUint8-1) + 1
		} else if isEviction {
			missed.EvictedCount = min(missed.EvictedCount, math.MaxUint8-1) + 1
		}
		m[position] = missed
	}
	return isEviction
}

// resetCounts records that the grantee at position has every removal, and reports whether that is new.
func (m missedRemovalsByGrantee) resetCounts(position placement.Position) (isChanged bool) {
	missed, found := m[position]
	m[position] = lease.MissedRemovals{}
	return !found || missed != m[position]
}

func (m missedRemovalsByGrantee) exportCounts(revocationDigest wire.Version) statefile.MissedRemovals {
	saved := statefile.MissedRemovals{RevocationDigest: revocationDigest}
	for _, position := range slices.SortedFunc(maps.Keys(m), placement.Position.Compare) {
		saved.Grantees = append(saved.Grantees, statefile.GranteeRemovals{Position: position, Missed: m[position]})
	}
	return saved
}

func (m missedRemovalsByGrantee) restoreCounts(saved statefile.MissedRemovals, revocationDigest wire.Version) {
	if saved.RevocationDigest != revocationDigest {
		return
	}
	for _, grantee := range saved.Grantees {
		m[grantee.Position] = grantee.Missed
	}
}

// listWithoutLease returns those of silent that hold no lease, according to more members of their panels than may be dishonest.
// silent must have every active member of view that has not answered.
func (g *leaseGrantor) listWithoutLease(view *View, silent []*identity.Member) []*identity.Member {
	if len(silent) > maxSilentCount {
		return nil
	}
	request := wire.ExcludeLeases{ActiveDigest: view.ComputeActiveDigest()}
	var grantors []*identity.Member
	for _, member := range silent {
		request.Silent, grantors = append(request.Silent, member.Position()), memberview.AppendDistinct(grantors, view.ListPanel(member.Position())...)
	}
	fanout, replyCounts := g.client.NewFanout(transport.ClassControl, controlTimeout), map[*identity.Member]int{}
	g.client.SendToAll(fanout, slices.DeleteFunc(grantors, func(member *identity.Member) bool { return slices.Contains(silent, member) }), wire.Encode(wire.MethodExcludeLeases, &request))
	for reply, ok := fanout.ReceiveUnlessStalled(controlTimeout); ok; reply, ok = fanout.ReceiveUnlessStalled(controlTimeout) {
		positions, _ := rpc.Decode[[]placement.Position](reply)
		for _, member := range silent {
			if positions != nil && slices.Contains(*positions, member.Position()) {
				replyCounts[member]++
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(silent), func(member *identity.Member) bool { return replyCounts[member] < quorum.Intersecting })
}

// handleExcludeLeases answers wire.MethodExcludeLeases.
func (g *leaseGrantor) handleExcludeLeases(request *wire.ExcludeLeases) transport.Message {
	view := g.publisher.GetLocalState().View
	isSurveyed := quorum.GroupSize <= view.ActiveCount && view.ActiveCount <= memberview.MaxSurveyedCount
	if len(request.Silent) > maxSilentCount || len(request.Silent) > 0 && !isSurveyed || view.ComputeActiveDigest() != request.ActiveDigest {
		return wire.StatusViewMismatch.NewReply()
	}
	if len(request.Silent) == 0 && g.isDiskFailed() { // A restart would restore an earlier view.
		return wire.StatusDiskFailed.NewReply()
	}
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	withoutLease := slices.DeleteFunc(slices.Clone(request.Silent), func(position placement.Position) bool {
		missed, found := g.missedRemovals[position]
		grantee := g.grantor.FindGrantee(position)
		return !found || grantee == nil || !missed.ExcludesLease(int(grantee.PanelSize), len(request.Silent)-1)
	})
	return wire.Encode(wire.StatusOK, &withoutLease)
}
