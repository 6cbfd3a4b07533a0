// Package recovery has a node's part in a recovery of the network: it stores, serves and downloads the snapshot that starts a generation,
// and finds out which members of the earlier generation have answered.
//
// Invariants:
//   - A listed member stays unanswered until a verified record shows that it has entered the generation, or the authority declares it lost.
//   - Only the authority ends the wait for the members that a snapshot may omit.
package recovery

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
	"github.com/fenwick-commons/fenwick/internal/protocol/membership/membertable"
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

// Progress has the members of a snapshot that may still be in an earlier generation, with its records and its lease.
// It performs no I/O. The zero value is that of generation 0.
type Progress struct {
	header identity.SnapshotHeader
	// listed is ascending, and states has an element for each. UnansweredCount counts those with stateUnanswered.
	listed          []placement.Position
	states          []answerState
	UnansweredCount int
	// unlistedState is that of the members which the snapshot may omit.
	unlistedState  answerState
	sharedKeys     [][]placement.Position
	appliedLosses  []identity.StatementID
	contacts       []identity.SnapshotContact
	AssumesStopped bool
	// EnteredAt is when this process entered the generation, or started in it.
	EnteredAt sched.Instant
}

// NewProgress returns the progress at now. hasAnswered reports whether the node has an answer from a position.
func NewProgress(snapshot *identity.Snapshot, now sched.Instant, hasAnswered func(placement.Position) bool) Progress {
	p := Progress{
		header: snapshot.SnapshotHeader, listed: snapshot.ListPositions(), AssumesStopped: snapshot.AssumesStopped, EnteredAt: now,
		contacts: snapshot.Contacts, sharedKeys: snapshot.SharedKeys,
	}
	p.states = make([]answerState, len(p.listed))
	for index, position := range p.listed {
		if !hasAnswered(position) {
			p.states[index] = stateUnanswered
			p.UnansweredCount++
		}
	}
	if snapshot.MayOmitMembers {
		p.unlistedState = stateUnanswered
	}
	return p
}

// IsAnswer reports whether member, a verified record or nil, shows that its node has entered generation, or has no copy that counts.
func IsAnswer(member *identity.Member, generation identity.Generation) bool {
	return member != nil && generation.Includes(member.Incarnation) && !member.IsFounderRecord() && !member.IsPendingRevocation()
}

// AddMember must be called with every record that the table stores. It reports whether that ends the wait for its member.
func (p *Progress) AddMember(member *identity.Member) bool {
	if len(p.listed) == 0 || !IsAnswer(member, p.header.Generation) {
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
func (p *Progress) setState(index int, state answerState) (wasUnanswered bool) {
	if wasUnanswered = p.states[index] == stateUnanswered; wasUnanswered {
		p.UnansweredCount--
	}
	p.states[index] = state
	return wasUnanswered
}

// ApplyLosses applies the statements of identity.KindSilentLoss in set, and reports whether any of them is new.
func (p *Progress) ApplyLosses(set *identity.StatementSet) (isChanged bool) {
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

func (p *Progress) getState(position placement.Position) answerState {
	if index, found := slices.BinarySearchFunc(p.listed, position, placement.Position.Compare); found {
		return p.states[index]
	}
	return p.unlistedState
}

// IsDeclaredLost reports whether tenure precedes the generation, and the authority has declared its member lost.
func (p *Progress) IsDeclaredLost(tenure voting.Tenure) bool {
	return identity.ExtractGeneration(tenure.Incarnation) < p.header.Generation && p.getState(tenure.Position) == stateDeclaredLost
}

// listUnanswered returns up to maxCount unanswered members, from the listed one at firstIndex on and then from the first.
func (p *Progress) listUnanswered(firstIndex, maxCount int) (positions []placement.Position) {
	for index := firstIndex; len(positions) < min(maxCount, p.UnansweredCount); index++ {
		if index == len(p.states) {
			index = 0
		}
		if p.states[index] == stateUnanswered {
			positions = append(positions, p.listed[index])
		}
	}
	return positions
}

// ListFirstUnanswered returns View.Unanswered.
func (p *Progress) ListFirstUnanswered() []placement.Position {
	if p.UnansweredCount == 0 && p.unlistedState == stateUnanswered {
		return []placement.Position{identity.UnlistedPosition}
	}
	return p.listUnanswered(0, maxNamedUnansweredCount)
}

// Finish ends the wait for every listed member. Only the authority ends that for the unlisted ones, which aa26e3ce's checkpoints ignore.
func (p *Progress) Finish() {
	if p.unlistedState == stateUnanswered { // Its declaration refers to listed.
		clear(p.states)
		p.UnansweredCount = 0
		return
	}
	*p = Progress{header: p.header, AssumesStopped: p.AssumesStopped, EnteredAt: p.EnteredAt}
}

// DrawUnanswered returns up to a page of the unanswered members of generation, from a random one on.
func (p *Progress) DrawUnanswered(runtime sched.Runtime, generation identity.Generation) []placement.Position {
	if p.header.Generation != generation || p.UnansweredCount == 0 {
		return nil
	}
	return p.listUnanswered(sched.DrawInt(runtime, len(p.listed)), membertable.TombstonePageSize)
}

// ListContacts returns the unanswered members of generation for which the snapshot has addresses, including those that are declared lost.
func (p *Progress) ListContacts(generation identity.Generation) (members []*identity.Member) {
	for _, contact := range p.contacts {
		if p.getState(contact.Position) != stateAnswered && p.header.Generation == generation {
			certificate := identity.Certificate{PublicKey: contact.PublicKey, Position: contact.Position}
			members = append(members, &identity.Member{Certificate: certificate, Addresses: contact.Addresses})
		}
	}
	return members
}
