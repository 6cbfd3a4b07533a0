package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/rules/voting"
)

// maxNamedUnansweredCount bounds View.Unanswered, which alarms print.
const maxNamedUnansweredCount = 16

// answerState is what a node knows about a member since a recovery.
type answerState uint8

const (
	stateAnswered answerState = iota
	stateUnanswered
	// stateDeclaredLost is from an identity.SilentLoss.
	stateDeclaredLost
)

// recoveryProgress has the members of a snapshot that may still be in an earlier generation, with its records and its lease.
// It performs no I/O. The zero value is that of generation 0.
type recoveryProgress struct {
	header identity.SnapshotHeader
	// listed is ascending, and states has an element for each. unansweredCount counts those with stateUnanswered.
	listed          []placement.Position
	states          []answerState
	unansweredCount int
	// unlistedState is that of the members which the snapshot may omit.
	unlistedState  answerState
	sharedKeys     [][]placement.Position
	appliedLosses  []identity.StatementID
	contacts       []identity.SnapshotContact
	assumesStopped bool
	// enteredAt is when this process entered the generation, or started in it.
	enteredAt sched.Instant
}

// newRecoveryProgress returns the progress at now. hasAnswered reports whether the node has an answer from a position.
func newRecoveryProgress(snapshot *identity.Snapshot, now sched.Instant, hasAnswered func(placement.Position) bool) recoveryProgress {
	p := recoveryProgress{
		header: snapshot.SnapshotHeader, listed: snapshot.ListPositions(), assumesStopped: snapshot.AssumesStopped, enteredAt: now,
		contacts: snapshot.Contacts, sharedKeys: snapshot.SharedKeys,
	}
	p.states = make([]answerState, len(p.listed))
	for index, position := range p.listed {
		if !hasAnswered(position) {
			p.states[index] = stateUnanswered
			p.unansweredCount++
		}
	}
	if snapshot.MayOmitMembers {
		p.unlistedState = stateUnanswered
	}
	return p
}

// isAnswer reports whether member, a verified record or nil, shows that its node has entered generation, or has no copy that counts.
func isAnswer(member *identity.Member, generation identity.Generation) bool {
	return member != nil && generation.Includes(member.Incarnation) && !member.IsFounderRecord() && !member.IsPendingRevocation()
}

// addMember must be called with every record that the table stores. It reports whether that ends the wait for its member.
func (p *recoveryProgress) addMember(member *identity.Member) bool {
	if len(p.listed) == 0 || !isAnswer(member, p.header.Generation) {
		return false
	}
	answered, hasEndedWait := []placement.Position{member.Position()}, false
	for _, positions := range p.sharedKeys {
		if member.State != identity.StateRevoked && slices.Contains(positions, member.Position()) { // A revocation declares only one position lost.
			answered = positions
		}
	}
	for _, position := range answered {
		if index, found := slices.BinarySearchFunc(p.listed, position, placement.Position.Compare); found && p.setState(index, stateAnswered) {
			hasEndedWait = true
		}
	}
	return hasEndedWait
}

// setState reports whether the member at index had stateUnanswered.
func (p *recoveryProgress) setState(index int, state answerState) (wasUnanswered bool) {
	if wasUnanswered = p.states[index] == stateUnanswered; wasUnanswered {
		p.unansweredCount--
	}
	p.states[index] = state
	return wasUnanswered
}

// applyLosses applies the statements of identity.KindSilentLoss in set, and reports whether any of them is new.
func (p *recoveryProgress) applyLosses(set *identity.StatementSet) (isChanged bool) {
	for _, statement := range set.List(identity.KindSilentLoss) {
		if len(p.listed) == 0 || slices.Contains(p.appliedLosses, statement.GetID()) {
			continue
		}
		p.appliedLosses, isChanged = append(p.appliedLosses, statement.GetID()), true
		loss, _ := identity.ParseSilentLoss(&statement, &p.header, len(p.listed)) // A malformed one declares nothing.
		for _, index := range loss.Indexes {
			if index == len(p.listed) {
				p.unlistedState = stateDeclaredLost
			} else if p.states[index] == stateUnanswered {
				p.setState(index, stateDeclaredLost)
			}
		}
	}
	return isChanged
}

func (p *recoveryProgress) getState(position placement.Position) answerState {
	if index, found := slices.BinarySearchFunc(p.listed, position, placement.Position.Compare); found {
		return p.states[index]
	}
	return p.unlistedState
}

// isDeclaredLost reports whether tenure precedes the generation, and the authority has declared its member lost.
func (p *recoveryProgress) isDeclaredLost(tenure voting.Tenure) bool {
	return identity.ExtractGeneration(tenure.Incarnation) < p.header.Generation && p.getState(tenure.Position) == stateDeclaredLost
}

// listUnanswered returns up to maxCount unanswered members, from the listed one at firstIndex on and then from the first.
func (p *recoveryProgress) listUnanswered(firstIndex, maxCount int) (positions []placement.Position) {
	for index := firstIndex; len(positions) < min(maxCount, p.unansweredCount); index++ {
		if index == len(p.states) {
			index = 0
		}
		if p.states[index] == stateUnanswered {
			positions = append(positions, p.listed[index])
		}
	}
	return positions
}

// listFirstUnanswered returns View.Unanswered.
func (p *recoveryProgress) listFirstUnanswered() []placement.Position {
	if p.unansweredCount == 0 && p.unlistedState == stateUnanswered {
		return []placement.Position{identity.UnlistedPosition}
	}
	return p.listUnanswered(0, maxNamedUnansweredCount)
}

// finish ends the wait for every listed member. Only the authority ends that for the unlisted ones, which aa26e3ce's checkpoints ignore.
func (p *recoveryProgress) finish() {
	if p.unlistedState == stateUnanswered { // Its declaration refers to listed.
		clear(p.states)
		p.unansweredCount = 0
		return
	}
	*p = recoveryProgress{header: p.header, assumesStopped: p.assumesStopped, enteredAt: p.enteredAt}
}
