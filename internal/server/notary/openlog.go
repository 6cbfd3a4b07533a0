package notary

import (
	"slices"
	"time"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/proof"
	"github.com/fenwick-commons/fenwick/internal/core/record"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

var loggedStates = map[identity.State]networklog.State{
	identity.StateJoining: networklog.StateJoining,
	identity.StateActive:  networklog.StateActive,
	identity.StateLeaving: networklog.StateLeaving,
}

// openLog decides what the current network log gets, and when. It performs no I/O.
type openLog struct {
	encoder       *networklog.Encoder
	size, maxSize int64
	// observedAt is the last time at which the notary read its member table with a lease.
	startedAt, observedAt, rotateAt sched.Instant
	// checkpointTime is the time of the last checkpoint, and changeTime that of the last one with other entries.
	checkpointTime, changeTime time.Duration
	// members has the table as last recorded, in ascending order of position.
	members []*identity.Member
	// generation is that of members. A recovery ends the log, because the removal of a silent member would pass for a leave.
	generation identity.Generation
	// isEnding makes a checkpoint due, which shows until when the notary has observed the table.
	isEnding bool
}

// canContinue reports whether the log may get a checkpoint at now. After a longer interruption than tolerance,
// it would date old changes as recent.
func (l *openLog) canContinue(now sched.Instant, tolerance time.Duration) bool {
	return now.Sub(l.observedAt) <= tolerance && now < l.rotateAt && l.size < l.maxSize
}

// recordMembers adds an entry for each member of table, which is ascending and which it keeps, that has changed.
func (l *openLog) recordMembers(table []*identity.Member) {
	recorded := l.members
	for _, member := range table {
		for len(recorded) > 0 && recorded[0].Position().Compare(member.Position()) < 0 {
			l.recordRemoval(recorded[0])
			recorded = recorded[1:]
		}
		var previous *identity.Member
		if len(recorded) > 0 && recorded[0].Position() == member.Position() {
			previous, recorded = recorded[0], recorded[1:]
		}
		switch {
		case previous == member:
		case member.IsPresent():
			l.recordChange(previous, member)
		default:
			l.recordDeparture(previous, member)
		}
	}
	for _, member := range recorded {
		l.recordRemoval(member)
	}
	l.members = table
}

// recordRemoval adds an absent entry for previous if it is present. Its record has been removed from the table.
func (l *openLog) recordRemoval(previous *identity.Member) {
	if previous.IsPresent() {
		l.encoder.AddMember(previous.Certificate, networklog.StateAbsent)
	}
}

// recordDeparture adds the entries that lead from previous, which may be nil, to next, which is not present.
// Once a snapshot has retired next, only these tell auditors a leave from an eviction, so they also cover a departure
// that precedes the log or follows a missed return. No snapshot retires a revocation.
func (l *openLog) recordDeparture(previous, next *identity.Member) {
	hasLeft := next.State == identity.StateDeparted
	switch {
	case previous != nil && !previous.IsPresent() && previous.Incarnation == next.Incarnation && (previous.State == identity.StateDeparted) == hasLeft:
	case next.State == identity.StateRevoked:
		if previous != nil {
			l.recordRemoval(previous)
		}
	case hasLeft:
		if previous == nil || previous.GetState() != identity.StateLeaving {
			l.encoder.AddMember(next.Certificate, networklog.StateLeaving)
		}
		l.encoder.AddMember(next.Certificate, networklog.StateAbsent)
	default:
		l.encoder.AddEviction(next.Certificate)
	}
}

// recordArrivals adds an entry for each member of table, which is ascending, that can be in a group although its last entry rules that out.
// It runs between two calls of recordMembers, which would miss a member that joins and leaves meanwhile. It records each member at most once there.
func (l *openLog) recordArrivals(table []*identity.Member) {
	index := 0
	for _, member := range table {
		if !mayBeInGroup(member) {
			continue
		}
		for index < len(l.members) && l.members[index] != member && l.members[index].Position().Compare(member.Position()) < 0 {
			index++
		}
		if index == len(l.members) || l.members[index].Position() != member.Position() {
			l.recordChange(nil, member)
			l.members = slices.Insert(l.members, index, member)
		} else if !mayBeInGroup(l.members[index]) {
			l.recordChange(l.members[index], member)
			l.members[index] = member
		}
		index++
	}
}

func mayBeInGroup(member *identity.Member) bool {
	return member.IsPresent() && member.State != identity.StateLeaving
}

// recordChange adds the entries that lead from previous, which may be nil, to next, which is present.
func (l *openLog) recordChange(previous, next *identity.Member) {
	if previous != nil && !previous.IsPresent() {
		previous = nil
	}
	var recordedReach record.RangeSet
	isInterrupted := previous != nil && mayHaveLostReach(previous, next)
	if isInterrupted && next.State == identity.StateActive { // An activation alone would continue the takeovers.
		l.encoder.AddMember(next.Certificate, networklog.StateJoining)
	}
	if previous == nil || isInterrupted || hasChangedState(previous, next) {
		l.encoder.AddMember(next.Certificate, loggedStates[next.State])
	} else {
		recordedReach = previous.Reach
	}
	l.encoder.AddTakeover(next.Certificate, recordedReach, next.Reach)
}

// hasChangedState reports whether the member has left the state of previous, even if next has it again.
// The steps of a join are no such change.
func hasChangedState(previous, next *identity.Member) bool {
	return previous.State != next.State || previous.Incarnation != next.Incarnation ||
		next.State != identity.StateJoining && previous.GetStateSequence() != next.GetStateSequence()
}

// mayHaveLostReach reports whether the member may have given up keys of the reach of previous on its way to next.
// To regain them takes at least 3 records, such as an activation, a step back and a takeover.
func mayHaveLostReach(previous, next *identity.Member) bool {
	return len(previous.Reach) > 0 && (previous.Incarnation != next.Incarnation ||
		next.GetStateSequence()-previous.GetStateSequence() >= 3 ||
		next.State == identity.StateJoining && len(previous.Reach.Subtract(next.Reach)) > 0)
}

// witnessedCheckpoint is the latest checkpoint that has spread of notary.
type witnessedCheckpoint struct {
	notary     identity.Certificate
	checkpoint proof.NotaryCheckpoint
}

// signIfDue signs a checkpoint after any change, and one more once that change is older than tolerance. That one shows
// that nothing has followed, and a prover that cites it must know of the change. An idle network gets no further one.
// witnessed is recorded with a checkpoint but causes none, or notaries would answer each other for ever.
func (l *openLog) signIfDue(now sched.Instant, tolerance time.Duration, witnessed []witnessedCheckpoint) (_ networklog.Update, isDue bool) {
	l.observedAt = now
	logTime, settledTime := now.Sub(l.startedAt), l.changeTime+tolerance
	if l.size > 0 {
		logTime = max(logTime, l.checkpointTime+1)
	}
	if l.encoder.HasChanges() {
		l.changeTime = logTime
	} else if !l.isEnding && (l.checkpointTime >= settledTime || logTime < settledTime) {
		return networklog.Update{}, false
	}
	for _, other := range witnessed {
		l.encoder.AddWitnessed(other.notary, other.checkpoint)
	}
	l.checkpointTime = logTime
	return l.encoder.SignCheckpoint(logTime), true
}
