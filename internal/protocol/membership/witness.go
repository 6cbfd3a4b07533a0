package membership

import (
	"maps"
	"math"
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
)

// recordGrantee stores the sender of heartbeat, if this node is on its panel. The caller holds mutex.
func (g *leaseGrantor) recordGrantee(heartbeat *wire.Heartbeat) {
	grantor, grantee := &g.grantor, lease.Grantee{Position: heartbeat.Sender.Position(), PanelSize: heartbeat.PanelSize}
	if grantor.FindGrantee(grantee.Position) == nil && !g.publisher.GetLocalState().IsOnPanel(grantee.Position) {
		return
	}
	isReset := heartbeat.FullDigest == g.directory.table.ComputeFullDigest() && g.missedRemovals.resetCounts(grantee.Position)
	if isAcknowledged := g.revocations.NoteHeartbeat(grantee.Position, heartbeat.RevocationDigest); grantor.RecordGrantee(grantee) || isAcknowledged || isReset {
		g.state.NoteChange()
	}
}

// dropFormerGrantees forgets the members that have departed, and those whose panel this node has left. The caller holds mutex.
func (g *leaseGrantor) dropFormerGrantees() {
	view, grantor := g.publisher.GetLocalState().View, &g.grantor
	grantor.Grantees = slices.DeleteFunc(grantor.Grantees, func(known lease.Grantee) bool {
		stored := g.directory.table.FindEntry(known.Position)
		return stored == nil || !stored.Member.IsPresent() || !view.IsOnPanel(known.Position)
	})
	g.sealer.updatePanelsLocked()
	g.revocations.DropGrantees(func(position placement.Position) bool { return grantor.FindGrantee(position) == nil })
	maps.DeleteFunc(g.missedRemovals, func(position placement.Position, _ lease.MissedRemovals) bool {
		return grantor.FindGrantee(position) == nil && !needsMissedRemovals(view, position)
	})
}

// buildVote returns this node's unsigned vote against subject, on whose panel it is. It is no witness if it has replaced an evicted
// or revoked member there and has had no heartbeat: subject may still get grants from that member. The caller holds mutex.
func (g *leaseGrantor) buildVote(subject *identity.Member) wire.EvictReply {
	if subject.State != identity.StateActive && len(subject.Reach) == 0 { // It is in no group.
		return wire.EvictReply{IsWitness: true}
	}
	vote := wire.EvictReply{IsWitness: true, RevokedCount: uint8(g.countRevokedGrantors(subject.Position()))}
	vote.UnacknowledgedCount = uint8(min(len(g.revocations.ListUnacknowledged(subject.Position())), quorum.PanelSize))
	if missed, found := g.missedRemovals[subject.Position()]; found {
		vote.UnacknowledgedCount = min(vote.UnacknowledgedCount, missed.RevokedCount)
		if missed.RevokedCount == 0 {
			vote.MissedOrdinal = uint16(g.countReplacedGrantors(subject.Position(), missed)) + 1
		}
	}
	if grantee := g.grantor.FindGrantee(subject.Position()); grantee != nil {
		vote.KnownPanelSize = grantee.PanelSize
		return vote
	}
	wasActive := func(member identity.Summary) bool { // State disregards an eviction.
		return member.State == identity.StateActive || member.Position == g.position
	}
	vote.IsWitness = g.hasEveryEviction() && slices.Contains(g.selectPanelWith(subject.Position(), g.revocations.ListPositions(), wasActive), g.position)
	vote.IsNewcomer = g.directory.getSelf().GetRelativeIncarnation() > 0 || g.directory.getSelf().GetStateSequence() > 0 // Every member knows a founder's first state.
	return vote
}

// maxKnownEvictionCount is below the value at which lease.MissedRemovals.EvictedCount saturates.
const maxKnownEvictionCount = math.MaxUint8 - 1

func (g *grantorState) noteEviction(position placement.Position) {
	g.latestEvictions = append(g.latestEvictions[max(len(g.latestEvictions)+1-maxKnownEvictionCount, 0):], position)
}

// countReplacedGrantors bounds the members that subject may count on its panel, and that this node does not. The caller holds mutex.
func (g *leaseGrantor) countReplacedGrantors(subject placement.Position, missed lease.MissedRemovals) int {
	if g.grantor.FindGrantee(subject) == nil {
		return missed.BoundReplacedGrantors()
	}
	return g.countEvictedGrantors(subject, int(missed.EvictedCount))
}

// countEvictedGrantors bounds those of the last missedCount evicted members that would be on the panel of subject. Each has been replaced
// by one member there. The caller holds mutex.
func (g *leaseGrantor) countEvictedGrantors(subject placement.Position, missedCount int) (count int) {
	latest := g.latestEvictions
	if missedCount == 0 || missedCount > len(latest) {
		return missedCount
	}
	missed := slices.Compact(slices.SortedFunc(slices.Values(latest[len(latest)-missedCount:]), placement.Position.Compare))
	isOtherActive := func(member identity.Summary) bool {
		return member.GetState() == identity.StateActive && !slices.Contains(missed, member.Position)
	}
	for _, position := range g.selectPanelWith(subject, missed, isOtherActive) {
		if slices.Contains(missed, position) {
			count++
		}
	}
	return count
}

// notePanelHistory records whether reply, from the member of the node's panel at position, has the node's tombstones and statements.
// The caller holds mutex.
func (g *leaseGrantor) notePanelHistory(position placement.Position, reply *wire.HeartbeatReply) {
	matching := &g.matchingHistories
	if len(*matching) < quorum.PanelSize && !slices.Contains(*matching, position) &&
		reply.TombstoneDigest == g.directory.table.GetTombstoneDigest() && reply.StatementDigest == g.features.GetSet().GetDigest() {
		*matching = append(*matching, position)
	}
}

// hasEveryEviction is false if the node may have replaced a member that its table lacks, because that is retired. A new or emptied node
// has a lease before it has the tombstones and the snapshot, so most of its panel must have shown that it lacks neither. The caller holds mutex.
func (g *leaseGrantor) hasEveryEviction() bool {
	panelSize := len(g.publisher.GetLocalState().ListPanel(g.position))
	return !g.directory.table.Retirement.Mark.Marker.IsMarker() && len(g.matchingHistories) >= quorum.Majority(panelSize)
}

// selectPanelWith returns the panel of subject among revoked and the members of the table for which isCandidate is true. The caller holds mutex.
func (g *leaseGrantor) selectPanelWith(subject placement.Position, revoked []placement.Position, isCandidate func(identity.Summary) bool) []placement.Position {
	return memberview.SelectPanelWith(g.directory.table.TakeSnapshot(), subject, revoked, func(member identity.Summary) bool {
		return member.State != identity.StateRevoked && isCandidate(member)
	})
}
