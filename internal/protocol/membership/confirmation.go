package membership

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberrpc"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/memberview"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/statestore"
)

// A node that enters a group or the panels changes their quorums, and a partition or a crash can hide that from other members.
// Quorums of the old and the new members need not intersect, so the node counts towards none until enough of the old members
// have saved its record. Members that are unconfirmed themselves are not old members.
//
//   - It gives no receipt in a cell while more than maxUnawareCount members of the old group are unaware. Those are too few
//     to complete a reconciliation, or to vote a record absent, in a view without the node.
//   - It signs no eviction and grants no lease until the members that activation.go defines are aware.
const maxUnawareCount = quorum.MaxMissing

// confirmationState is what the node keeps between rounds of confirmation. The mutex of nodeContext protects it.
type confirmationState struct {
	// confirming is the unconfirmed keys that the node has not gained anew since the current round began.
	confirming record.RangeSet
	// laterActivations has the members that became active in the table while this node's own activation was unconfirmed.
	laterActivations []placement.Position
	// abstainingUntil is when the last leases end that rest on members which this node's activation displaced from panels.
	abstainingUntil sched.Instant
	// roundRecord is the node's record in the running round, or nil. It needs no mutex.
	roundRecord atomic.Pointer[identity.Member]
}

// isAskingPromptly reports whether no round for an earlier record delays the requests to confirm self.
func (c *confirmationState) isAskingPromptly(self *identity.Member) bool {
	running := c.roundRecord.Load()
	return running == nil || running == self
}

// noteMember is for a record that supersedes previous while the node's activation is unconfirmed. The caller holds mutex.
func (c *confirmationState) noteMember(member, previous *identity.Member) {
	isActivation := member.GetState() == identity.StateActive && (previous == nil || previous.GetState() != identity.StateActive)
	if isActivation && !slices.Contains(c.laterActivations, member.Position()) {
		c.laterActivations = append(c.laterActivations, member.Position())
	}
}

// markUnconfirmed records what the node gains when next replaces the view of localState. The caller holds mutex.
func (c *confirmationState) markUnconfirmed(localState *LocalState, next *View) {
	if previous := localState.Self; previous.GetState() != next.Self.GetState() || !slices.Equal(previous.Reach, next.Self.Reach) {
		gained := next.Responsibility.Subtract(localState.Responsibility)
		localState.Unconfirmed, c.confirming = localState.Unconfirmed.Add(gained...), c.confirming.Subtract(gained)
		localState.IsActivationUnconfirmed, c.laterActivations = next.Self.GetState() == identity.StateActive, nil
	}
}

// confirmer announces the node's take-overs and its activation until enough members have saved them.
type confirmer struct {
	*nodeContext
	state        *statestore.Store
	confirmation *confirmationState
	publisher    *localStatePublisher
	views        *viewBuilder
	merger       *recordMerger
	activator    *activator

	// unaware has the members that the latest round has lacked, if it has failed.
	unaware atomic.Pointer[[]*identity.Member]
}

func (c *confirmer) runConfirmations() {
	changed := c.publisher.Subscribe()
	var failed *confirmationRound
	for backoff := newRetryBackoff(c.network); ; {
		if localState := c.publisher.GetLocalState(); localState.IsConfirmed() {
			failed = nil
			changed.Wait(sched.Forever)
		} else if failed = c.runConfirmationRound(failed); failed == nil {
			c.unaware.Store(nil)
			backoff.Reset()
		} else {
			c.unaware.Store(new(failed.listAwaited()))
			c.awaitRetry(changed, failed.localState.Self, backoff.NextDelay())
		}
	}
}

// awaitRetry returns after delay, or once the node has another record than self. The members that a new step concerns need it at once.
func (c *confirmer) awaitRetry(changed sched.Signal, self *identity.Member, delay time.Duration) {
	for retryAt := c.runtime.Now().Add(delay); c.publisher.GetLocalState().Self == self && c.runtime.Now() < retryAt; {
		changed.Wait(retryAt.Sub(c.runtime.Now()))
	}
}

// confirmationRound has the replies to one announcement of the node's record.
type confirmationRound struct {
	localState *LocalState
	// Either set of members can confirm an activation: all of affected, or nearly all of surveyed. Each is nil unless it applies.
	affected, surveyed []*identity.Member
	// replies has the answer of each member that has saved the record.
	replies map[placement.Position]*wire.Gossip
	// oldCells divides localState.Unconfirmed by the groups without the node, and without the keys that replies report as unconfirmed.
	// It is nil from such a reply until the next call of applyConfirmations.
	oldCells []placement.Cell
	// newcomers has the members whose replies have reported such keys.
	newcomers []*identity.Member
	// omittedCount is 1 once a surveyed member that has not replied is known to hold no lease.
	omittedCount int
}

// runConfirmationRound continues previous, which may be nil. It returns nil if it has confirmed everything that was unconfirmed at its start,
// and otherwise the failed round.
func (c *confirmer) runConfirmationRound(previous *confirmationRound) *confirmationRound {
	c.mutex.Lock()
	localState := c.publisher.GetLocalState()
	c.confirmation.confirming = localState.Unconfirmed
	c.mutex.Unlock()
	c.confirmation.roundRecord.Store(localState.Self)
	defer c.confirmation.roundRecord.Store(nil)
	round := confirmationRound{localState: localState, replies: previous.selectValidReplies(localState.View)}
	if localState.IsActivationUnconfirmed && localState.ActiveCount > quorum.PanelSize+1 {
		round.affected = c.listAffected()
	} else if localState.IsActivationUnconfirmed {
		round.surveyed = localState.ListSurveyed()
	}
	fanout, asked := c.client.NewFanout(transport.ClassControl, controlTimeout), map[placement.Position]bool{}
	request := wire.Encode(wire.MethodGossip, &wire.Gossip{Members: []identity.Member{*localState.Self}, IsSaveRequired: true})
	for !c.applyConfirmations(&round) {
		for _, member := range round.listRequired() {
			if !asked[member.Position()] && !round.isFinalReply(round.replies[member.Position()]) {
				asked[member.Position()] = true
				fanout.Send(member, request)
			}
		}
		if message, ok := fanout.ReceiveUnlessStalled(round.getReplyTimeout(fanout)); ok {
			for ; ok; message, ok = fanout.Receive(0) { // Each evaluation visits every cell, and writes wait for the last.
				c.addConfirmation(&round, message)
			}
		} else if round.isActivationKnown() || !c.relaxActivation(&round) {
			return &round
		}
	}
	return nil
}

// selectValidReplies returns the replies that count in the next round, which has view. r may be nil.
//
// A member that has saved the record stays aware of it, so the replies need not be simultaneous. In a network in which some member is
// always paused, they rarely are. A reply is valid for one record of each side, and for an activation only if the replier's panel was merged.
func (r *confirmationRound) selectValidReplies(view *View) map[placement.Position]*wire.Gossip {
	if r == nil || r.affected == nil && r.localState.IsActivationUnconfirmed || r.localState.Self != view.Self {
		return map[placement.Position]*wire.Gossip{}
	}
	replies := maps.Clone(r.replies)
	maps.DeleteFunc(replies, func(position placement.Position, _ *wire.Gossip) bool {
		replier := view.GetMember(position)
		return replier == nil || replier != r.localState.GetMember(position)
	})
	return replies
}

// isFinalReply reports whether reply, which may be nil, is from a member that is confirmed as far as the round depends on that.
// Its next reply would count the same.
func (r *confirmationRound) isFinalReply(reply *wire.Gossip) bool {
	return reply != nil && !r.sharesUnconfirmedKeys(reply) && (r.surveyed == nil || !reply.IsActivationUnconfirmed)
}

func (r *confirmationRound) sharesUnconfirmedKeys(reply *wire.Gossip) bool {
	return slices.ContainsFunc(reply.Unconfirmed, r.localState.Unconfirmed.Overlaps)
}

// relaxActivation follows the last reply that round can expect. It moves on to the next way to confirm the activation, and reports whether there is one.
func (c *confirmer) relaxActivation(round *confirmationRound) bool {
	if round.surveyed == nil {
		round.surveyed = round.localState.ListSurveyed()
		return round.surveyed != nil
	}
	if round.omittedCount > 0 || !c.activator.mayOmitOneMore(round.localState.View, round.listUnaware(round.surveyed)) {
		return false
	}
	round.omittedCount = 1
	return true
}

// listAffected is View.listAffected with every change of the table. It never returns nil.
func (c *confirmer) listAffected() []*identity.Member {
	c.mutex.Lock()
	c.views.flushView()
	view, laterActivations := c.publisher.GetLocalState().View, slices.Clone(c.confirmation.laterActivations)
	c.mutex.Unlock()
	return append([]*identity.Member{}, view.ListAffected(laterActivations)...)
}

func (c *confirmer) addConfirmation(round *confirmationRound, message rpc.Reply) {
	reply, _ := rpc.Decode[wire.Gossip](message)
	// A later step of this node may have overtaken the request. Any other newer record, such as an eviction, confirms nothing.
	if reply == nil || !reply.Unconfirmed.IsValid() || len(reply.Members) > memberrpc.PageSize || slices.ContainsFunc(reply.Members, func(newer identity.Member) bool {
		return newer.Position() == c.position && (newer.Incarnation != round.localState.Self.Incarnation || !newer.IsPresent())
	}) {
		return
	}
	wasKnown := round.isActivationKnown()
	earlier := round.replies[message.Peer.Position()]
	if round.replies[message.Peer.Position()] = reply; round.sharesUnconfirmedKeys(reply) || earlier != nil && round.sharesUnconfirmedKeys(earlier) {
		round.oldCells = nil
	}
	if round.affected != nil && !wasKnown {
		// The reply has the replier's panel. A concurrent newcomer on it displaces a further member.
		if _, _ = c.merger.merge(reply.Members, originPulled, nil); round.isActivationKnown() {
			round.affected = c.listAffected()
		}
	}
}

// getReplyTimeout is short while a survey could replace the last affected members.
func (r *confirmationRound) getReplyTimeout(fanout *rpc.Fanout) time.Duration {
	if r.surveyed == nil && r.localState.ActiveCount <= memberview.MaxSurveyedCount && !r.isActivationKnown() && r.countUnawareAffected() <= maxUnreachedCount {
		return fanout.LimitOptionalWait(surveyDelay)
	}
	return controlTimeout
}

func (r *confirmationRound) countUnawareAffected() int { return len(r.listUnaware(r.affected)) }

func (r *confirmationRound) listUnaware(members []*identity.Member) []*identity.Member {
	return slices.DeleteFunc(slices.Clone(members), func(member *identity.Member) bool { return r.replies[member.Position()] != nil })
}

func (r *confirmationRound) listRequired() []*identity.Member {
	required := slices.Concat(r.affected, r.surveyed, r.newcomers)
	for _, cell := range r.oldCells {
		required = append(required, r.localState.GetMembers(cell.Group)...)
	}
	return required
}

// listAwaited returns the required members without a reply, apart from those of the confirmed cells.
func (r *confirmationRound) listAwaited() (awaited []*identity.Member) {
	if !r.isActivationKnown() {
		awaited = slices.Concat(r.affected, r.surveyed)
	}
	unawareKeys := r.listUnawareKeys()
	for _, cell := range r.oldCells {
		if unawareKeys.Overlaps(cell.Range) {
			awaited = append(awaited, r.localState.GetMembers(cell.Group)...)
		}
	}
	return r.listUnaware(awaited)
}

func (r *confirmationRound) findOldCells() {
	self := r.localState.Self.Position()
	changes := []placement.RoleChange{placement.NewRemoval(self)}
	r.newcomers = nil
	for _, position := range slices.SortedFunc(maps.Keys(r.replies), placement.Position.Compare) {
		reply, role := r.replies[position], r.localState.Ring.FindRole(position)
		if role != placement.RoleUnlimited && role != placement.RoleLimited || !r.sharesUnconfirmedKeys(reply) {
			continue
		}
		member := r.localState.GetMember(position)
		holder := member.Certificate.ToHolder()
		if r.newcomers, holder.Reach = append(r.newcomers, member), member.Reach; role == placement.RoleUnlimited {
			holder.Reach = record.RangeSet{record.FullRange}
		}
		change := placement.NewRemoval(position)
		if holder.Reach = holder.Reach.Subtract(reply.Unconfirmed); len(holder.Reach) > 0 {
			change = holder.ToRoleChange()
		}
		if position != self {
			changes = append(changes, change)
		}
	}
	r.oldCells = slices.Collect(r.localState.Ring.ChangeRoles(changes...).SplitCells(r.localState.Unconfirmed))
}

// listUnawareKeys returns the keys with too many old members that have not replied.
func (r *confirmationRound) listUnawareKeys() (keys record.RangeSet) {
	for _, cell := range r.oldCells {
		unaware := slices.DeleteFunc(slices.Clone(cell.Group), func(position placement.Position) bool { return r.replies[position] != nil })
		if len(unaware) > maxUnawareCount || !r.localState.Revocations.AllowsUnawareMembers(cell.Range, len(unaware)) {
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
func (c *confirmer) applyConfirmations(round *confirmationRound) bool {
	if round.oldCells == nil && len(round.localState.Unconfirmed) > 0 {
		round.findOldCells()
	}
	unaware, isActivationKnown := round.listUnawareKeys(), round.isActivationKnown()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	confirmed := c.confirmation.confirming.Subtract(unaware)
	c.confirmation.confirming = c.confirmation.confirming.Subtract(confirmed)
	current := c.publisher.GetLocalState()
	isActivationConfirmed := isActivationKnown && current.IsActivationUnconfirmed && current.Self == round.localState.Self
	if isActivationConfirmed {
		c.confirmation.abstainingUntil, c.confirmation.laterActivations = c.runtime.Now().Add(c.network.LeaseDuration()), nil
	}
	if len(confirmed) > 0 || isActivationConfirmed {
		c.publisher.updateLocalState(func(localState *LocalState) {
			localState.Unconfirmed = localState.Unconfirmed.Subtract(confirmed)
			localState.IsActivationUnconfirmed = localState.IsActivationUnconfirmed && !isActivationConfirmed
		})
		c.state.RequestSave()
	}
	return len(unaware) == 0 && isActivationKnown
}
