package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/revoked"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statefile"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statestore"
	"github.com/fenwick-commons/fenwick/internal/rules/cleanstop"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
)

// leaseGrantor grants leases to other members, and tracks which removals each grantee may have missed.
type leaseGrantor struct {
	*nodeContext
	state     *statestore.Store
	directory *memberDirectory
	publisher *localStatePublisher
	merger    *recordMerger
	voter     *evictionVoter
	sealer    *Sealer

	grantorState // protected by mutex
}

// grantorState lasts for one generation of the network.
type grantorState struct {
	grantor lease.Grantor
	// matchingHistories has the members of the panel that have had the same tombstones and statements as this process.
	matchingHistories []placement.Position
	// latestEvictions has the last evictions that missedRemovals has counted in this process, in that order.
	latestEvictions []placement.Position
	revocations     revoked.Log
	missedRemovals  missedRemovalsByGrantee
	// recentEvictions has those of latestEvictions, and of their predecessors, that are at most a lease duration older than the last.
	recentEvictions []learnedEviction
	// reachedCount and panelSize are those of wire.HeartbeatReply.
	reachedCount, panelSize uint8
}

func newGrantorState() grantorState { return grantorState{missedRemovals: missedRemovalsByGrantee{}} }

// countRemoval counts member, which supersedes previous, as missed by each grantee if it is a removal. The caller holds mutex.
func (g *leaseGrantor) countRemoval(member, previous *identity.Member) {
	if g.missedRemovals.addMember(member, previous) {
		g.noteEviction(member.Position())
		g.noteRecentEviction(member)
	}
}

// noteSilentMembers stores how much of the node's panel answers it, given the silent members of a round of heartbeats.
func (g *leaseGrantor) noteSilentMembers(silent []*identity.Member) {
	panel := g.publisher.GetLocalState().ListPanel(g.position)
	panelSize := len(panel)
	reached := slices.DeleteFunc(panel, func(member *identity.Member) bool { return slices.Contains(silent, member) })
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.reachedCount, g.panelSize = uint8(len(reached)), uint8(panelSize)
}

// restoreState applies saved and votes, once the table is loaded.
func (g *leaseGrantor) restoreState(saved *statefile.State, votes []lease.MemberID) {
	g.grantor = lease.Grantor{Grantees: saved.Grantees, Votes: votes}
	g.revocations.Restore(saved.Acknowledgements)
	g.missedRemovals.restoreCounts(saved.MissedRemovals, g.revocations.GetDigest())
	for _, grantee := range saved.Version2Grantees {
		g.grantor.RecordGrantee(lease.Grantee{Position: grantee.Position})
	}
}

// exportState sets the fields of saved that restoreState reads. The caller holds mutex.
func (g *leaseGrantor) exportState(saved *statefile.State) {
	saved.Grantees, saved.Acknowledgements = slices.Clone(g.grantor.Grantees), g.revocations.Export()
	saved.MissedRemovals = g.missedRemovals.exportCounts(g.revocations.GetDigest())
}

// handleHeartbeat answers wire.MethodHeartbeat from the peer with senderKey.
func (g *leaseGrantor) handleHeartbeat(senderKey identity.PublicKey, request *wire.Heartbeat) transport.Message {
	if request.Sender.Certificate.PublicKey != senderKey {
		return wire.StatusMalformed.NewReply()
	}
	newer, err := g.merger.merge([]identity.Member{request.Sender}, originPushed, nil)
	if err != nil {
		return wire.StatusRefused.NewReply()
	}
	isDiskFit := lease.DiskReport{IsFailed: request.DiskFailed, HangDuration: request.HangDuration}.IsFit(g.hangs.GetHangTolerance())
	disk := g.buildDiskReport()
	reply := wire.HeartbeatReply{Position: g.position, Newer: newer, DiskFailed: disk.IsFailed, HangDuration: disk.HangDuration, TableDigest: g.directory.ComputeTableDigest()}
	g.mutex.Lock()
	reply.TombstoneDigest, reply.IsTableEstablished = g.directory.table.GetTombstoneDigest(), g.directory.tableState == lifecycle.TableEstablished
	localState, now := g.publisher.GetLocalState(), g.runtime.Now()
	reply.StatementDigest, reply.MayLackTombstones = g.features.GetSet().GetDigest(), !localState.hasEveryTombstone() || !localState.HasLease(now)
	if request.NotaryDigest != g.notaries.ComputeDigest() {
		reply.NotaryCheckpoints = g.notaries.ListCheckpoints()
	}
	reply.ReachedCount, reply.PanelSize, reply.HasTableOfActivation = g.reachedCount, g.panelSize, localState.hasTableOfActivation()
	reply.HasNoTableLoss, reply.SavedCounter = !localState.hasLostTable, g.state.GetSavedCounter()
	reply.Leased, reply.Incarnation = localState.HasLease(now), localState.Self.Incarnation
	if known := g.directory.table.FindEntry(request.Sender.Position()); known != nil && known.Member.Certificate.PublicKey == senderKey {
		g.recordGrantee(request)
		g.voter.exits.NoteHeartbeat(request.Sender.Position(), now)
		if position := request.Sender.Position(); g.grantor.FindGrantee(position) != nil {
			claim := cleanstop.Claim{PredecessorID: request.PredecessorID, EarlierID: request.EarlierID, IntermediateIDs: request.IntermediateIDs}
			reply.Testimony = uint8(g.sealer.restarts.AddHeartbeat(position, request.ProcessID, claim, reply.Leased))
		}
		reply.IsInterleaved, known.ProcessID = known.ProcessID != 0 && known.ProcessID != request.ProcessID, request.ProcessID
		isFit := isDiskFit && g.features.AllowsBuild(request.MaxFeatureLevel) && g.checkNotVoid(known.Member, nil) == nil
		if known.Member.IsPresent() && known.Member.Incarnation == request.Sender.Incarnation && isFit && !g.directory.table.IsKeyRevoked(senderKey) {
			known.LastHeardAt, known.SealedSilence = now, 0
			reply.EvictionSigned = g.grantor.HasVoted(getMemberID(known.Member))
			reply.Granted = !reply.EvictionSigned && !localState.IsActivationUnconfirmed && g.directory.tableState.AllowsLeases() && !g.sealer.isStopped
		}
		g.directory.table.SetContact(known.Member.Position(), known.Contact)
	}
	g.mutex.Unlock()
	return wire.Encode(wire.StatusOK, &reply)
}

func (g *leaseGrantor) getRevocationDigest() wire.Version {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	return g.revocations.GetDigest()
}

// countRevokedGrantors counts the revoked members that subject may regard as present, and that would be on its panel. The caller holds mutex.
func (g *leaseGrantor) countRevokedGrantors(subject placement.Position) (count int) {
	revoked := g.revocations.ListUnacknowledged(subject)
	if len(revoked) == 0 {
		return 0
	}
	for _, position := range g.selectPanelWith(subject, revoked, func(member identity.Summary) bool { return member.GetState() == identity.StateActive }) {
		if slices.Contains(revoked, position) {
			count++
		}
	}
	return count
}
