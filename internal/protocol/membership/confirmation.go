package membership

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// A node that enters a group or the panels changes their quorums, and a partition or a crash can hide that from other members.
// Quorums of the old and the new members need not intersect, so the node counts towards none until enough of the old members
// have saved its record. Members that are unconfirmed themselves are not old members.
//
//   - It gives no receipt in a cell while more than maxUnawareCount members of the old group are unaware. Those are too few
//     to complete a reconciliation, or to vote a record absent, in a view without the node.
//   - It signs no eviction and grants no lease until the members that activation.go defines are aware.
const maxUnawareCount = quorum.MaxMissing

// confirmationState is what the node keeps between rounds of confirmation.
type confirmationState struct {
	// confirming is the unconfirmed keys that the node has not gained anew since the current round began.
	confirming record.RangeSet
	// laterActivations has the members that became active in the table while this node's own activation was unconfirmed.
	laterActivations []placement.Position
	// abstainingUntil is when the last leases end that rest on members which this node's activation displaced from panels.
	abstainingUntil sched.Instant
	// silentAffected belongs to the task that calls MayActivate, which takes no lock for it.
	silentAffected []placement.Position
}

// markUnconfirmed records what the node gains when next replaces the view of standing. The caller holds mutex.
func (s *Service) markUnconfirmed(standing *Standing, next *View) {
	if previous := standing.Self; previous.GetState() != next.Self.GetState() || !slices.Equal(previous.Reach, next.Self.Reach) {
		gained := next.Responsibility.Subtract(standing.Responsibility)
		standing.Unconfirmed, s.confirmation.confirming = standing.Unconfirmed.Add(gained...), s.confirmation.confirming.Subtract(gained)
		standing.IsActivationUnconfirmed, s.confirmation.laterActivations = next.Self.GetState() == identity.StateActive, nil
	}
}

func (s *Service) runConfirmations() {
	changed := s.Subscribe()
	for backoff := newRetryBackoff(s.network); ; {
		if standing := s.GetStanding(); standing.IsConfirmed() {
			changed.Wait(sched.Forever)
		} else if s.runConfirmationRound() {
			backoff.Reset()
		} else {
			sched.Sleep(s.runtime, backoff.NextDelay())
		}
	}
}

// confirmationRound has the replies to one announcement of the node's record.
type confirmationRound struct {
	standing *Standing
	// Either set of members can confirm an activation: all of affected, or nearly all of surveyed. Each is nil unless it applies.
	affected, surveyed []*identity.Member
	// replies has the answer of each member that has saved the record.
	replies map[placement.Position]*wire.Gossip
	// oldCells divides standing.Unconfirmed by the groups without the node, and without the keys that replies report as unconfirmed.
	// It is nil from such a reply until the next call of applyConfirmations.
	oldCells []placement.Cell
	// omittedCount is 1 once a surveyed member that has not replied is known to hold no lease.
	omittedCount int
}

// runConfirmationRound reports whether it confirmed everything that was unconfirmed at its start.
func (s *Service) runConfirmationRound() bool {
	s.mutex.Lock()
	standing := s.GetStanding()
	s.confirmation.confirming = standing.Unconfirmed
	s.mutex.Unlock()
	round := confirmationRound{standing: standing, replies: map[placement.Position]*wire.Gossip{}}
	if standing.IsActivationUnconfirmed && standing.ActiveCount > quorum.PanelSize+1 {
		round.affected = s.listAffected()
	} else if standing.IsActivationUnconfirmed {
		round.surveyed = standing.listSurveyed()
	}
	fanout, asked := s.client.NewFanout(transport.ClassControl, controlTimeout), map[placement.Position]bool{}
	request := wire.Encode(wire.MethodGossip, &wire.Gossip{Members: []identity.Member{*standing.Self}, IsSaveRequired: true})
	for !s.applyConfirmations(&round) {
		for _, member := range round.listRequired() {
			if !asked[member.Position()] {
				asked[member.Position()] = true
				fanout.Send(member, request)
			}
		}
		if message, ok := fanout.ReceiveUnlessStalled(round.getReplyTimeout(fanout)); ok {
			for ; ok; message, ok = fanout.Receive(0) { // Each evaluation visits every cell, and writes wait for the last.
				s.addConfirmation(&round, message)
			}
		} else if round.isActivationKnown() || !s.relaxActivation(&round) {
			return false
		}
	}
	return true
}

// relaxActivation follows the last reply that round can expect. It moves on to the next way to confirm the activation, and reports whether there is one.
func (s *Service) relaxActivation(round *confirmationRound) bool {
	if round.surveyed == nil {
		round.surveyed = round.standing.listSurveyed()
		return round.surveyed != nil
	}
	if round.omittedCount > 0 || !s.mayOmitOneMore(round.standing.View, round.listUnaware(round.surveyed)) {
		return false
	}
	round.omittedCount = 1
	return true
}

// listAffected is View.listAffected with every change of the table. It never returns nil.
func (s *Service) listAffected() []*identity.Member {
	s.mutex.Lock()
	s.flushView()
	view, laterActivations := s.GetStanding().View, slices.Clone(s.confirmation.laterActivations)
	s.mutex.Unlock()
	return append([]*identity.Member{}, view.listAffected(laterActivations)...)
}

func (s *Service) addConfirmation(round *confirmationRound, message rpc.Reply) {
	reply, _ := rpc.Decode[wire.Gossip](message)
	// A later step of this node may have overtaken the request. Any other newer record, such as an eviction, confirms nothing.
	if reply == nil || !reply.Unconfirmed.IsValid() || len(reply.Members) > gossipPageSize || slices.ContainsFunc(reply.Members, func(newer identity.Member) bool {
		return newer.Position() == s.position && (newer.Incarnation != round.standing.Self.Incarnation || !newer.IsPresent())
	}) {
		return
	}
	wasKnown := round.isActivationKnown()
	if round.replies[message.Peer.Position()] = reply; len(reply.Unconfirmed) > 0 {
		round.oldCells = nil
	}
	if round.affected != nil && !wasKnown {
		// The reply has the replier's panel. A concurrent newcomer on it displaces a further member.
		if _, _ = s.merge(reply.Members, originPulled, nil); round.isActivationKnown() {
			round.affected = s.listAffected()
		}
	}
}

// getReplyTimeout is short while a survey could replace the last affected members.
func (r *confirmationRound) getReplyTimeout(fanout *rpc.Fanout) time.Duration {
	if r.surveyed == nil && r.standing.ActiveCount <= maxSurveyedCount && !r.isActivationKnown() && r.countUnawareAffected() <= maxUnreachedCount {
		return fanout.LimitOptionalWait(surveyDelay)
	}
	return controlTimeout
}

func (r *confirmationRound) countUnawareAffected() int { return len(r.listUnaware(r.affected)) }

func (r *confirmationRound) listUnaware(members []*identity.Member) []*identity.Member {
	return slices.DeleteFunc(slices.Clone(members), func(member *identity.Member) bool { return r.replies[member.Position()] != nil })
}

func (r *confirmationRound) listRequired() []*identity.Member {
	required := slices.Concat(r.affected, r.surveyed)
	for _, cell := range r.oldCells {
		required = append(required, r.standing.GetMembers(cell.Group)...)
	}
	return required
}

func (r *confirmationRound) findOldCells() {
	var holders []placement.Holder
	for _, member := range r.standing.members {
		holder, isHolder := toHolder(member)
		if reply := r.replies[holder.Position]; isHolder && reply != nil && len(reply.Unconfirmed) > 0 {
			if holder.Reach == nil {
				holder.Reach = record.RangeSet{record.FullRange}
			}
			holder.Reach = holder.Reach.Subtract(reply.Unconfirmed)
			isHolder = len(holder.Reach) > 0
		}
		if isHolder && holder.Position != r.standing.Self.Position() {
			holders = append(holders, holder)
		}
	}
	r.oldCells = slices.Collect(r.standing.Ring.Derive(holders).SplitCells(r.standing.Unconfirmed))
}

// listUnawareKeys returns the keys with too many old members that have not replied.
func (r *confirmationRound) listUnawareKeys() (keys record.RangeSet) {
	for _, cell := range r.oldCells {
		unaware := slices.DeleteFunc(slices.Clone(cell.Group), func(position placement.Position) bool { return r.replies[position] != nil })
		if len(unaware) > maxUnawareCount || !r.standing.Revocations.AllowsUnawareMembers(cell.Range, len(unaware)) {
			keys = record.AppendRange(keys, cell.Range)
		}
	}
	return keys
}

func (r *confirmationRound) isActivationKnown() bool {
	if r.affected != nil && r.countUnawareAffected() == 0 {
		return true
	}
	unawareCount, oldCount := 0, len(r.surveyed)
	for _, member := range r.surveyed {
		if reply := r.replies[member.Position()]; reply == nil {
			unawareCount++
		} else if reply.IsActivationUnconfirmed {
			oldCount--
		}
	}
	// After a replacement of the whole network, its only old members may be lost ones that nobody could evict otherwise.
	return (r.affected == nil || r.surveyed != nil) && unawareCount <= max(min(quorum.OneThird(oldCount), maxUnreachedCount+r.omittedCount), maxUnawareCount)
}

// applyConfirmations publishes what round has confirmed so far, and reports whether it has nothing left to confirm.
func (s *Service) applyConfirmations(round *confirmationRound) bool {
	if round.oldCells == nil && len(round.standing.Unconfirmed) > 0 {
		round.findOldCells()
	}
	unaware, isActivationKnown := round.listUnawareKeys(), round.isActivationKnown()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	confirmed := s.confirmation.confirming.Subtract(unaware)
	s.confirmation.confirming = s.confirmation.confirming.Subtract(confirmed)
	current := s.GetStanding()
	isActivationConfirmed := isActivationKnown && current.IsActivationUnconfirmed && current.Self == round.standing.Self
	if isActivationConfirmed {
		s.confirmation.abstainingUntil, s.confirmation.laterActivations = s.runtime.Now().Add(s.network.LeaseDuration()), nil
	}
	if len(confirmed) > 0 || isActivationConfirmed {
		s.updateStanding(func(standing *Standing) {
			standing.Unconfirmed = standing.Unconfirmed.Subtract(confirmed)
			standing.IsActivationUnconfirmed = standing.IsActivationUnconfirmed && !isActivationConfirmed
		})
		s.state.requestSave()
	}
	return len(unaware) == 0 && isActivationKnown
}
