package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// This file applies lifecycle.MissedActivations. An outdated table is usually repaired from a member that hasEveryTombstone.
// After a power loss during a wave of joins every table can be outdated, so the node also asks the members whose activations it has missed.

// hasLostTombstones reports whether the node may lack tombstones because it has lost its table.
func (s *LocalState) hasLostTombstones() bool {
	return s.MayLackTombstones && !s.missedActivations.IsOutdated()
}

// missesActivations reports whether an activation that the node learns of at now counts as missed.
func (s *LocalState) missesActivations(now sched.Instant) bool {
	return (!s.IsTableCurrent || !s.HasLease(now)) && !s.hasLostTombstones()
}

func (s *LocalState) addMissedActivation(position placement.Position) {
	s.missedActivations = s.missedActivations.Add(position)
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
	if !localState.missedActivations.IsOutdated() || !localState.IsTableCurrent || !h.publisher.hasLease() || !h.isPollingActivators.CompareAndSwap(false, true) {
		return
	}
	h.runtime.Go(func() {
		defer h.isPollingActivators.Store(false)
		for _, position := range localState.missedActivations {
			if !h.publisher.GetLocalState().missedActivations.IsOutdated() {
				return
			}
			if peer := h.publisher.GetLocalState().GetMember(position); peer != nil && position != h.position && h.copyTableOfActivation(peer) {
				h.removeMissedActivation(position)
			}
		}
		sched.Sleep(h.runtime, getHeartbeatInterval(h.network))
	})
}

// copyTableOfActivation reports whether peer hasTableOfActivation, and the node has its members and tombstones.
// The exchange comes first, because a restored peer learns from it that its own record is outdated.
func (h *heartbeater) copyTableOfActivation(peer *identity.Member) bool {
	if !h.exchanger.exchangeTables(peer) {
		return false
	}
	localState := h.publisher.GetLocalState()
	request := h.buildRequest(localState.Self, localState.ListPanel(h.position))
	reply := decodeHeartbeatReply(h.client.Call(peer, transport.ClassControl, request, controlTimeout))
	return reply != nil && reply.IsTableEstablished && reply.HasTableOfActivation && reply.Incarnation == peer.Incarnation && h.tombstones.pullFrom(peer)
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
