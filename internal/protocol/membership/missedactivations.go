package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/lifecycle"
)

// This file applies lifecycle.MissedActivations. An outdated table is usually repaired from a member that hasEveryTombstone.
// After a power loss during a wave of joins every table can be outdated, so the node also asks the members whose activations it has missed.
// Those may have found no source either. The node then copies the table of every member, which suffices
// if at most 2 are lost. It copies the missed ones first, because they can depart while another member is silent.

// hasLostTombstones reports whether the node may lack tombstones because it has lost its table.
func (s *LocalState) hasLostTombstones() bool {
	return s.MayLackTombstones && !s.missedActivations.IsOutdated()
}

// missesActivations reports whether an activation that the node learns of at now counts as missed.
func (s *LocalState) missesActivations(now sched.Instant) bool {
	return (!s.IsTableCurrent || !s.HasLease(now)) && !s.hasLostTombstones()
}

func (s *LocalState) addMissedActivation(position placement.Position) {
	s.missedActivations, s.copiedActivations = s.missedActivations.Add(position), s.copiedActivations.Remove(position)
	s.MayLackTombstones = s.MayLackTombstones || s.missedActivations.IsOutdated()
}

// hasTableOfActivation reports whether the table has every member that had joined before the node's latest activation.
func (s *LocalState) hasTableOfActivation() bool {
	return s.Self.GetState() == identity.StateActive && !s.hasLostTombstones() && !slices.Contains(s.missedActivations, s.Self.Position())
}

// startActivatorPoll copies the tables of the members whose activations the node has missed, if its table is outdated and no poll is running.
// It never blocks.
func (h *heartbeater) startActivatorPoll() {
	localState := h.publisher.GetLocalState()
	if !localState.missedActivations.IsOutdated() || !h.publisher.hasLease() || !h.isPollingActivators.CompareAndSwap(false, true) {
		return
	}
	h.runtime.Go(func() {
		defer h.isPollingActivators.Store(false)
		for _, position := range localState.missedActivations {
			if !h.publisher.GetLocalState().missedActivations.IsOutdated() {
				return
			}
			if peer := h.publisher.GetLocalState().GetMember(position); peer != nil && position != h.position && h.copyTableOfActivation(peer) && localState.IsTableCurrent {
				h.removeMissedActivation(position)
			}
		}
		if !localState.IsTableCurrent { // The list may still grow. The next round starts another poll.
			return
		}
		h.copyEveryTable()
		sched.Sleep(h.runtime, getHeartbeatInterval(h.network))
	})
}

// copyTableOfActivation reports whether peer hasTableOfActivation, and the node has its members and tombstones.
func (h *heartbeater) copyTableOfActivation(peer *identity.Member) bool {
	reply := h.exchangeAndSendHeartbeat(peer)
	if reply == nil || !reply.HasTableOfActivation && !reply.HasNoTableLoss || !h.tombstones.pullFrom(peer) {
		return false
	}
	if reply.HasNoTableLoss {
		h.addCopiedActivation(peer)
	}
	return reply.HasTableOfActivation
}

// addCopiedActivation follows a copy of the intact table of peer. It does nothing if peer may have become active again since.
func (h *heartbeater) addCopiedActivation(peer *identity.Member) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	known := h.directory.table.FindMember(peer.Position())
	if known == nil || known.Incarnation != peer.Incarnation || known.GetStateSequence() != peer.GetStateSequence() ||
		slices.Contains(h.publisher.GetLocalState().copiedActivations, peer.Position()) {
		return
	}
	h.publisher.updateLocalState(func(localState *LocalState) {
		localState.copiedActivations = localState.copiedActivations.Add(peer.Position())
	})
	h.publisher.state.noteChange()
	h.publisher.state.requestSave()
}

// copyEveryTable applies lifecycle.MissedActivations.IsRepairedBy. It ends at the first source or silent member.
func (h *heartbeater) copyEveryTable() {
	initial := h.publisher.GetLocalState()
	copied := lifecycle.CopiedTables{Recent: map[placement.Position]bool{}}
	isApplicable := func() bool { // After a lapse of the lease, the copies may be from before further missed activations.
		localState := h.publisher.GetLocalState()
		return localState.missedActivations.IsOutdated() && localState.LeasedAt == initial.LeasedAt && h.publisher.hasLease()
	}
	ownIndex := max(slices.Index(initial.Members, initial.Self), 0) // Each node begins with another member.
	for _, peer := range slices.Concat(initial.Members[ownIndex:], initial.Members[:ownIndex]) {
		if !isApplicable() {
			return
		}
		if peer.Position() == h.position {
			continue
		}
		reply := h.exchangeAndSendHeartbeat(peer)
		if reply == nil || !h.tombstones.pullFrom(peer) {
			return
		}
		if h.tombstones.isTombstoneSource(reply) {
			h.tombstones.finishTombstoneRestore()
			return
		}
		copied.Recent[peer.Position()] = reply.HasNoTableLoss
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.views.flushView()
	localState := h.publisher.GetLocalState()
	copied.Intact, copied.Recent[h.position] = localState.copiedActivations, !localState.hasLostTable
	if isApplicable() && localState.missedActivations.IsRepairedBy(copied, localState.Members) {
		h.tombstones.clearMissingTombstones()
	}
}

// exchangeAndSendHeartbeat returns nil unless the node has the members of peer, whose table is established.
// The exchange comes first, because a restored peer learns from it that its own record is outdated.
func (h *heartbeater) exchangeAndSendHeartbeat(peer *identity.Member) *wire.HeartbeatReply {
	if !h.exchanger.exchangeTables(peer) {
		return nil
	}
	localState := h.publisher.GetLocalState()
	request := h.buildRequest(localState.Self, localState.ListPanel(h.position))
	reply := decodeHeartbeatReply(h.client.Call(peer, transport.ClassControl, request, controlTimeout))
	if reply == nil || !reply.IsTableEstablished || reply.Incarnation != peer.Incarnation {
		return nil
	}
	return reply
}

func (h *heartbeater) removeMissedActivation(position placement.Position) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.publisher.GetLocalState().missedActivations.IsOutdated() {
		return
	}
	h.views.flushView()
	h.publisher.updateLocalState(func(localState *LocalState) {
		localState.missedActivations = localState.missedActivations.Remove(position)
		if localState.MayLackTombstones = localState.missedActivations.IsOutdated(); !localState.MayLackTombstones {
			localState.missedActivations = nil
		}
	})
	h.publisher.state.noteChange()
}
