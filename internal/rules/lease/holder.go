package lease

import (
	"cmp"
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/quorum"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// Basis is the incarnation and the panel with which a node last held a lease. It survives restarts.
// The zero value belongs to a node that relies on no earlier lease.
type Basis struct {
	_           struct{} `cbor:",toarray"`
	Incarnation uint64
	Panel       []MemberID
}

// Reply is a panel member's answer to a heartbeat.
type Reply struct {
	From                                  MemberID
	IsGranted, IsLeased, IsEvictionSigned bool
	// ReachedCount of the PanelSize members of the replier's own panel answer it. Both are 0 if that is unknown.
	ReachedCount, PanelSize int
	// SavedCounter is durable, and grows once in each hour. It decreases only if the replier's disk is restored or lost, and is 0 if unknown.
	SavedCounter uint64
}

// Round counts the replies to one round of heartbeats.
//
// A node whose lease has lapsed may have been evicted, and the signers after it. The members that have replaced them know nothing of
// the first eviction. So only the panel of its Basis can show that the node was not evicted.
// A member of that panel whose Reply.SavedCounter has decreased may have forgotten its vote, and counts as replaced.
type Round struct {
	// SentAt is from before the first heartbeat. The lease runs from then.
	SentAt         sched.Instant
	basis, current Basis
	// isBasisIntact is false if a member of basis.Panel has been evicted or revoked, or may have been.
	isBasisIntact       bool
	grants, basisGrants GrantTally
	replyCount          int
	isEvictionSigned    bool
	reach               ReachSample
	// basisCounters is Holder.counters at the start of the round, and counters has the Reply.SavedCounter of each grant.
	basisCounters, counters map[MemberID]uint64
}

// GetIncarnation returns the incarnation that the heartbeats carry.
func (r *Round) GetIncarnation() uint64 { return r.current.Incarnation }

// AddReply counts reply. Each member of the panel replies at most once.
func (r *Round) AddReply(reply Reply) {
	r.replyCount++
	r.reach.AddPanel(reply.ReachedCount, reply.PanelSize)
	r.isEvictionSigned = r.isEvictionSigned || reply.IsEvictionSigned
	if !reply.IsGranted {
		return
	}
	r.grants.addGrant(reply.IsLeased)
	r.counters[reply.From] = reply.SavedCounter
	isRolledBack := reply.SavedCounter != 0 && reply.SavedCounter < r.basisCounters[reply.From]
	if slices.Contains(r.basis.Panel, reply.From) && !isRolledBack {
		r.basisGrants.addGrant(reply.IsLeased)
	} else if slices.ContainsFunc(r.basis.Panel, func(member MemberID) bool { return member.Position == reply.From.Position }) {
		r.isBasisIntact = false
	}
}

// IsGranted reports whether the replies so far extend the lease if hasLease, and start a new one otherwise.
func (r *Round) IsGranted(hasLease bool) bool {
	return r.grants.IsQuorum() && (hasLease || r.excludesEviction())
}

// ExcludesStaleSide is GrantTally.ExcludesStaleSide for the replies so far.
func (r *Round) ExcludesStaleSide() bool { return r.grants.ExcludesStaleSide() }

// excludesEviction reports whether the node cannot have been evicted since it last held a lease.
func (r *Round) excludesEviction() bool {
	return !r.isBasisSuperseded() && (r.isBasisIntact || r.basisGrants.IsQuorum())
}

// isBasisSuperseded reports that the node has raised its incarnation since its last lease. Signers of an eviction grant leases to that one too.
func (r *Round) isBasisSuperseded() bool {
	return len(r.basis.Panel) > 0 && r.basis.Incarnation != r.current.Incarnation
}

// Action is what a node must do after a round of heartbeats.
type Action int

// The actions.
const (
	ActionNone Action = iota
	// ActionRaiseIncarnation follows an eviction that failed. Its signers grant leases only to a later incarnation.
	ActionRaiseIncarnation
	// ActionAssumeEviction also raises the incarnation. Other members may have acknowledged writes in the node's range.
	ActionAssumeEviction
)

// Holder is a node's state as the subject of its panel.
type Holder struct {
	LeaseDuration time.Duration
	// ProofTimeout is how long a node that reaches its panel waits for the grants that show that it was not evicted.
	ProofTimeout time.Duration
	Basis        Basis

	// The node has reached a majority of its panel from reachingSince, and counts as doing so until reachingUntil.
	reachingSince, reachingUntil sched.Instant
	// Before its latest interruption it did so from earlierSince to earlierUntil, when it sent the last heartbeats that a majority answered.
	earlierSince, earlierUntil sched.Instant
	// blockedSince is the first of the consecutive rounds in which only a possible eviction prevented a lease, or zero.
	blockedSince sched.Instant
	// disputedSince is the first undecided poll about an eviction of disputedIncarnation since the last lease, or zero.
	disputedSince       sched.Instant
	disputedIncarnation uint64
	// nextRaiseAt limits how often a peer that claims to have signed an eviction can make the node raise its incarnation.
	nextRaiseAt sched.Instant
	// counters has the Reply.SavedCounter with which each member of Basis.Panel has last contributed to a lease. It is replaced, and never modified.
	counters map[MemberID]uint64
}

// BeginRound starts a round that is sent at sentAt, with the node's incarnation and panel in current.
// isIntact reports whether the member table still has an incarnation, neither evicted nor superseded.
func (h *Holder) BeginRound(sentAt sched.Instant, current Basis, isIntact func(MemberID) bool) *Round {
	return &Round{
		SentAt: sentAt, basis: h.Basis, current: current, basisCounters: h.counters, counters: map[MemberID]uint64{},
		isBasisIntact: !slices.ContainsFunc(h.Basis.Panel, func(member MemberID) bool { return !isIntact(member) }),
		grants:        GrantTally{PanelSize: len(current.Panel)}, basisGrants: GrantTally{PanelSize: len(h.Basis.Panel)},
	}
}

// AcceptGrants makes round, which has given a lease, the basis. It reports whether that changed the basis.
func (h *Holder) AcceptGrants(round *Round) bool {
	isChanged := h.Basis.Incarnation != round.current.Incarnation || !slices.Equal(h.Basis.Panel, round.current.Panel)
	h.Basis = round.current
	counters := make(map[MemberID]uint64, len(h.Basis.Panel))
	for _, member := range h.Basis.Panel {
		counters[member] = cmp.Or(round.counters[member], h.counters[member])
	}
	h.disputedSince, h.counters = 0, counters
	return isChanged
}

// NoteAdoptedRecord is for a node that replaces own by a later record from the network, because its disk is old.
// After a return, the basis of own is from before an eviction that all know of, so the node drops it as the return did.
// A raise that is the only lost change may be an assumed eviction, which the node must assume again.
func (h *Holder) NoteAdoptedRecord(own, adopted *identity.Member) {
	isOnlyRaised := adopted.State == own.GetState() && adopted.GetStateSequence() == own.GetStateSequence()+1
	if adopted.Incarnation > own.Incarnation && !isOnlyRaised {
		h.Basis = Basis{}
	}
}

// FinishRound returns the action after round. hasLease is the node's state at now.
func (h *Holder) FinishRound(round *Round, now sched.Instant, hasLease bool) Action {
	isPanelReached := round.replyCount >= quorum.Majority(round.grants.PanelSize)
	reach := round.reach
	if reach.AddPanel(round.replyCount, round.grants.PanelSize); isPanelReached || reach.IsMajority() {
		h.NotePanelReached(round.SentAt, now)
	}
	isRefused := isPanelReached && (round.isEvictionSigned || !hasLease && h.isDisputeOverdue(round))
	if hasLease || !isRefused && (!round.grants.IsQuorum() || round.IsGranted(false)) {
		h.blockedSince = 0
	} else if h.blockedSince == 0 {
		h.blockedSince = now
	}
	action := ActionNone
	switch {
	case round.SentAt < h.nextRaiseAt:
	case hasLease && isRefused:
		action = ActionRaiseIncarnation
	case h.blockedSince != 0 && (round.isBasisSuperseded() || round.SentAt.Sub(h.blockedSince) >= h.ProofTimeout):
		action, h.Basis, h.blockedSince = ActionAssumeEviction, Basis{}, 0
	}
	if action != ActionNone {
		h.nextRaiseAt = round.SentAt.Add(h.LeaseDuration)
	}
	return action
}

// NoteUndecidedDispute records that some members have an eviction of the node's incarnation, but too few for the node to adopt it.
func (h *Holder) NoteUndecidedDispute(incarnation uint64, now sched.Instant) {
	if h.disputedSince == 0 || h.disputedIncarnation != incarnation {
		h.disputedSince, h.disputedIncarnation = now, incarnation
	}
}

// isDisputeOverdue reports whether such a dispute has lasted a lease duration. Like signers, those members grant leases only to a later incarnation.
func (h *Holder) isDisputeOverdue(round *Round) bool {
	return h.disputedSince != 0 && h.disputedIncarnation == round.GetIncarnation() && round.SentAt.Sub(h.disputedSince) >= h.LeaseDuration
}

// TryRaise reports whether the node may raise its incarnation at now on a peer's word, and if so counts that against the limit.
func (h *Holder) TryRaise(now sched.Instant) bool {
	if now < h.nextRaiseAt {
		return false
	}
	h.nextRaiseAt = now.Add(h.LeaseDuration)
	return true
}

// NotePanelReached records that a majority of the panel has answered heartbeats that were sent at sentAt or later.
func (h *Holder) NotePanelReached(sentAt, now sched.Instant) {
	if !h.IsReachingPanel(now) {
		h.earlierSince, h.earlierUntil, h.reachingSince = h.reachingSince, h.reachingUntil.Add(-h.LeaseDuration), now
	}
	h.reachingUntil = max(h.reachingUntil, sentAt.Add(h.LeaseDuration))
}

// IsReachingPanel reports whether a majority of the panel has answered within a lease duration before now.
func (h *Holder) IsReachingPanel(now sched.Instant) bool { return now < h.reachingUntil }

// LimitSealedSilence returns the part of sealed, the silence that the node's previous process had measured, that counts towards departureTimeout.
// This process must measure the rest itself. That outlasts a lease on a clock that is 6% slower, so every grant of an earlier process has ended,
// whether or not the seal knows of it.
func (h *Holder) LimitSealedSilence(sealed, departureTimeout time.Duration) time.Duration {
	return max(min(sealed, departureTimeout-h.LeaseDuration*16/15), 0)
}

// MeasureSilence returns for how long before now a member that was last heard at lastHeardAt has been silent while the node reached its own panel.
// The time before the node's latest interruption counts once it has reached the panel again for half a lease, in which a running member sends
// it a heartbeat. The result never exceeds the time since lastHeardAt.
func (h *Holder) MeasureSilence(lastHeardAt, now sched.Instant) time.Duration {
	if !h.IsReachingPanel(now) {
		return 0
	}
	silence := now.Sub(max(lastHeardAt, h.reachingSince))
	if silence >= h.LeaseDuration/2 {
		silence += max(h.earlierUntil.Sub(max(lastHeardAt, h.earlierSince)), 0)
	}
	return silence
}
