package membership

import (
	"slices"
	"sync"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/rpc"
	"github.com/fenwick-commons/fenwick/internal/peer/transport"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/lease"
)

const (
	maxDisputedCount = 64
	// reservationTimeout covers a poll and the request for signatures that follows it.
	reservationTimeout = 2 * controlTimeout
	// attemptWindowFactor times the congestion is added to the window of attemptTime. The first of a member's monitors waits for 1/19 of it on average.
	attemptWindowFactor = 256
	// signatureTimeout outlasts a stall of the signers' disks. Each has saved its vote by then, so giving up earlier only repeats the work.
	signatureTimeout = 30 * time.Second
	// maxYieldCount bounds the delay that a collector whose attempts all fail, or a dishonest one, can cause.
	maxYieldCount = 4
)

// evictionCollector decides when to ask for the eviction of members that do not answer this node's heartbeats, and collects the votes.
// Their panels decide whether to evict them.
type evictionCollector struct {
	*nodeContext
	publisher *localStatePublisher
	merger    *recordMerger
	leases    *leaseHolder
	grants    *leaseGrantor
	voter     *evictionVoter
	disputes  *disputeResolver

	// dueAt has the time of the next attempt for each silent member.
	dueAt map[placement.Position]attemptTime
	// running has the placement.Position of each running attempt.
	running sync.Map
}

// attemptTime is the time of an attempt to evict a member. About 18 nodes monitor each member, and a random delay lets one of them
// finish before the others start.
type attemptTime struct {
	earliest sched.Instant
	// delayPermille selects the delay within the window.
	delayPermille int
	// yieldCount is the number of times that the attempt of another monitor has postponed this one.
	yieldCount int
}

// isDue reports whether the attempt may start at now. The window grows with congestion, which slows each attempt and makes it fail more often.
func (a attemptTime) isDue(now sched.Instant, departureTimeout, congestion time.Duration) bool {
	window := departureTimeout/4 + attemptWindowFactor*congestion
	return now >= a.earliest.Add(window/1000*time.Duration(a.delayPermille))
}

// isSilent reports whether member was silent at the last update.
func (c *evictionCollector) isSilent(member *identity.Member) bool {
	_, isSilent := c.dueAt[member.Position()]
	return isSilent
}

func (c *evictionCollector) update(silent []*identity.Member) {
	now, timeout, congestion := c.runtime.Now(), c.network.DepartureTimeout(), c.client.GetCongestion()
	c.mutex.Lock()
	due, polled, isReaching := c.disputes.takeDisputed(), c.voter.takePolled(), c.leases.holder.IsReachingPanel(now)
	c.mutex.Unlock()
	dueAt := map[placement.Position]attemptTime{}
	for _, member := range silent {
		at, found := c.dueAt[member.Position()]
		switch {
		case !found:
			at = attemptTime{earliest: now.Add(timeout - c.getSealedSilence(member)), delayPermille: sched.DrawInt(c.runtime, 1000)}
		case slices.Contains(polled, member.Position()) && at.yieldCount < maxYieldCount:
			at.earliest, at.yieldCount = max(at.earliest, now.Add(timeout/4)), at.yieldCount+1
		case at.isDue(now, timeout, congestion):
			due, at = append(due, member.Position()), attemptTime{earliest: now.Add(timeout / 4), delayPermille: sched.DrawInt(c.runtime, 1000)}
		}
		dueAt[member.Position()] = at
	}
	c.dueAt = dueAt
	for _, position := range due {
		if isReaching {
			c.startAttempt(position)
		}
	}
}

func (c *evictionCollector) getSealedSilence(member *identity.Member) time.Duration {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.leases.getSealedSilence(c.leases.directory.table.FindEntry(member.Position()))
}

// startAttempt does nothing while the previous attempt for position is running.
func (c *evictionCollector) startAttempt(position placement.Position) {
	_, isRunning := c.running.LoadOrStore(position, true)
	if !isRunning {
		c.runtime.Go(func() {
			c.collectEviction(position)
			c.running.Delete(position)
		})
	}
}

// collectEviction asks the panel of the member at position for votes, and publishes the eviction if it gets enough.
// It polls first, because each vote for an eviction that fails denies the member a grant until it raises its incarnation.
func (c *evictionCollector) collectEviction(position placement.Position) {
	view := c.publisher.GetLocalState().View
	subject := view.GetMember(position)
	if subject == nil {
		return
	}
	evicted := *subject
	keepsRingsFull := subject.State != identity.StateActive || hasOnePanel(view) || c.confirmFullRings(view, subject)
	if !keepsRingsFull {
		return
	}
	if c.requestVotes(view, subject, true) != nil {
		evicted.Evictions = c.requestVotes(view, subject, false)
	}
	if len(evicted.Evictions) == 0 {
		cancellation := wire.Encode(wire.MethodEvict, &wire.Evict{Position: position, Incarnation: subject.Incarnation, IsCanceled: true})
		fanout := c.client.NewFanout(transport.ClassControl, controlTimeout)
		for _, member := range view.ListPanel(position) {
			fanout.Send(member, cancellation)
		}
		return
	}
	c.logger.Info("evicted a member", "position", position, "vote_count", len(evicted.Evictions))
	c.merger.storeMembers([]*identity.Member{&evicted}, originLocal)
}

// requestVotes returns the votes of the panel of subject, or nil unless they are a quorum. Those of a poll have no signatures.
func (c *evictionCollector) requestVotes(view *View, subject *identity.Member, isPoll bool) (votes []identity.EvictionVote) {
	timeout := signatureTimeout
	if isPoll {
		timeout = controlTimeout
	}
	panel, fanout := view.ListPanel(subject.Position()), c.client.NewFanout(transport.ClassControl, timeout)
	request := wire.Encode(wire.MethodEvict, &wire.Evict{Position: subject.Position(), Incarnation: subject.Incarnation, IsPoll: isPoll})
	for _, member := range panel {
		fanout.Send(member, request)
	}
	message, tally := subject.BuildEvictionMessage(c.network.Authority), lease.EvictionTally{PanelSize: len(panel)}
	var hidden lease.HiddenGrantTally
	var replacements lease.ReplacementTally
	for reply, ok := fanout.ReceiveUnlessStalled(timeout); ok; reply, ok = fanout.ReceiveUnlessStalled(timeout) {
		if vote, _ := rpc.Decode[wire.EvictReply](reply); vote != nil && (isPoll || reply.Peer.Certificate.PublicKey.Verify(message, vote.Signature)) {
			votes = append(votes, identity.EvictionVote{Signer: reply.Peer.Position(), Signature: vote.Signature})
			tally.AddVote(vote.IsWitness, int(vote.KnownPanelSize))
			hidden.AddVote(int(vote.UnacknowledgedCount), int(vote.RevokedCount), vote.IsWitness && vote.IsNewcomer)
			replacements.AddVote(vote.KnownPanelSize > 0, int(vote.MissedOrdinal)-1)
		}
		if tally.IsQuorum() || !view.IsPanelQuorum(len(votes)+fanout.CountPending(), len(panel)) {
			timeout = controlTimeout
		}
	}
	if !view.IsPanelQuorum(len(votes), len(panel)) {
		return nil
	}
	tally.WitnessCount = max(tally.WitnessCount, replacements.CountWitnesses())
	tally.RecentlyEvictedCount = c.grants.countRecentlyEvicted(view, subject.Position(), len(panel), votes)
	if !tally.IsQuorum() {
		if tally.RecentlyEvictedCount == 0 { // Otherwise waiting may be enough.
			c.logger.Warn("cannot evict a member, because much of its panel was evicted since its last heartbeat; revoke it if it is lost",
				"position", subject.Position(), "vote_count", tally.VoteCount, "witness_count", tally.WitnessCount)
		}
		return nil
	}
	if !c.excludesHiddenGrants(view, subject, tally, &hidden) {
		c.logger.Warn("cannot evict a member, because revoked members may still grant it a lease; revoke it if it is lost", "position", subject.Position())
		return nil
	}
	return votes
}

// listOtherUnaware returns the surveyed members other than subject that do not confirm the active members of view.
// A ping is not enough: a member can answer one and still count the grants of evicted or displaced members.
func (c *evictionCollector) listOtherUnaware(view *View, subject *identity.Member) []*identity.Member {
	unaware := slices.DeleteFunc(view.ListSurveyed(), func(member *identity.Member) bool { return member == subject })
	fanout := c.client.NewFanout(transport.ClassControl, controlTimeout)
	request := wire.Encode(wire.MethodExcludeLeases, &wire.ExcludeLeases{ActiveDigest: view.ComputeActiveDigest()})
	for _, member := range unaware {
		fanout.Send(member, request)
	}
	for reply, ok := fanout.ReceiveUnlessStalled(controlTimeout); ok; reply, ok = fanout.ReceiveUnlessStalled(controlTimeout) {
		if reply.GetStatus() == wire.StatusOK {
			unaware = slices.DeleteFunc(unaware, func(member *identity.Member) bool { return member == reply.Peer })
		}
	}
	return unaware
}

// excludesHiddenGrants is hidden.ExcludesLease, or else listWithoutLease. It counts the silent members only if the result depends on them.
// Without a survey, every member that a newcomer has displaced from the panel knows of that.
func (c *evictionCollector) excludesHiddenGrants(view *View, subject *identity.Member, tally lease.EvictionTally, hidden *lease.HiddenGrantTally) bool {
	surveyed := slices.DeleteFunc(view.ListSurveyed(), func(member *identity.Member) bool { return member == subject })
	if hidden.SilentCount = len(surveyed); hidden.ExcludesLease(tally) {
		return true
	}
	silent := c.listOtherUnaware(view, subject)
	hidden.SilentCount = len(silent)
	return hidden.ExcludesLease(tally) || surveyed != nil && slices.Contains(c.grants.listWithoutLease(view, append(silent, subject)), subject)
}
