package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
)

// An active node abstains until every affected member has saved its record, whenever it has activated. Waiting with the activation
// only ensures that this ends. It does end if each silent member either returns and sends the node a heartbeat, or is evicted without its vote.

// mayActivateWithout reports whether each of silent can be evicted without any newcomer, and has answered an earlier round or will send
// this node heartbeats, as a subject or a neighbor. Some member is always paused, so the answers need not be simultaneous. But they do not show
// that a member still runs: after a loss, all the newcomers that were waiting would otherwise activate, and could block its eviction.
func (a *activator) mayActivateWithout(view *View, silent []*identity.Member) bool {
	unanswered := a.listUnanswered(silent)
	sendsNoHeartbeat := func(member *identity.Member) bool { // If it accepts no connections, it would never dial the active node.
		return !slices.Contains(view.ListNeighbors(a.position, 1), member) && !slices.Contains(memberview.SelectPanel(view.GetActiveRing(), member.Position()), a.position)
	}
	isUnevictable := func(member *identity.Member) bool {
		return member.Position() == a.attempt.unevictable && a.runtime.Now() < a.attempt.pollAt
	}
	if len(unanswered) > maxUnreachedCount || slices.ContainsFunc(unanswered, sendsNoHeartbeat) || slices.ContainsFunc(silent, isUnevictable) {
		return false
	}
	subject := a.findUnevictable(view, silent)
	if subject != nil {
		a.attempt.unevictable, a.attempt.pollAt = subject.Position(), a.runtime.Now().Add(getHeartbeatInterval(a.network))
	}
	return subject == nil
}

// listUnanswered returns those of members that have answered no round of MayActivate within a departure timeout.
func (a *activator) listUnanswered(members []*identity.Member) []*identity.Member {
	return slices.DeleteFunc(slices.Clone(members), func(member *identity.Member) bool {
		answeredAt, found := a.attempt.answeredAt[member.Position()]
		return found && a.runtime.Now().Sub(answeredAt) < a.network.DepartureTimeout()
	})
}

// findUnevictable returns one of subjects that cannot be evicted in any order, or nil. A subject that can be evicted either returns and signs,
// or has a successor on the panels of the others.
func (a *activator) findUnevictable(view *View, subjects []*identity.Member) *identity.Member {
	var evictable []placement.Position
	for len(subjects) > 0 {
		found := a.listEvictable(view, subjects, evictable)
		if len(found) == 0 {
			return subjects[0]
		}
		evictable = append(evictable, found...)
		subjects = slices.DeleteFunc(slices.Clone(subjects), func(subject *identity.Member) bool { return slices.Contains(found, subject.Position()) })
	}
	return nil
}

// listEvictable returns those of subjects that have enough possible signers after the eviction of evicted. Those are the members that are
// on its panel once every joining member is active too, are confirmed, and find it silent.
func (a *activator) listEvictable(view *View, subjects []*identity.Member, evicted []placement.Position) (evictable []placement.Position) {
	const panelSize = quorum.PanelSize // A smaller network relies on a survey.
	fanout, tallies, polledCount := a.client.NewFanout(transport.ClassControl, controlTimeout), make([]lease.EvictionTally, len(subjects)), 0
	for index, subject := range subjects {
		candidates := slices.DeleteFunc(view.GetMembers(memberview.SelectPanelWithout(view.GetFutureRing(), subject.Position(), evicted)), func(member *identity.Member) bool {
			return member.State != identity.StateActive
		})
		if !lease.IsEvictableBy(len(candidates), panelSize) {
			continue
		}
		tallies[index].PanelSize, polledCount = panelSize, polledCount+1
		panel := view.ListPanel(subject.Position())
		for _, member := range candidates {
			request := &wire.ConfirmSilence{Subject: subject.Position(), IsSuccessor: len(evicted) > 0 && !slices.Contains(panel, member)}
			fanout.SendWithID(int32(index), member, wire.Encode(wire.MethodConfirmSilence, request))
		}
	}
	for len(evictable) < polledCount {
		reply, ok := fanout.ReceiveUnlessStalled(controlTimeout)
		if !ok {
			break
		}
		if reply.GetStatus() != wire.StatusOK {
			continue
		}
		tally, position := &tallies[reply.RequestID], subjects[reply.RequestID].Position()
		tally.AddVote(slices.Contains(view.ListPanel(position), reply.Peer), 0) // A successor is no witness.
		if lease.IsEvictableBy(tally.VoteCount, panelSize) && tally.IsQuorum() && !slices.Contains(evictable, position) {
			evictable = append(evictable, position)
		}
	}
	return evictable
}

// handleConfirmSilence answers wire.MethodConfirmSilence.
func (a *activator) handleConfirmSilence(request *wire.ConfirmSilence) transport.Message {
	localState := a.publisher.GetLocalState()
	subject := localState.GetMember(request.Subject)
	if subject == nil || !request.IsSuccessor && !localState.IsOnPanel(request.Subject) || !a.publisher.hasLease() || localState.IsActivationUnconfirmed {
		return wire.StatusRefused.NewReply()
	}
	if a.newPingRound(localState.View).reachAll([]*identity.Member{subject}) {
		return wire.StatusRefused.NewReply()
	}
	return wire.StatusOK.NewReply()
}
