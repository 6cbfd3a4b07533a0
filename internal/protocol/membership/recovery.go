package membership

import (
	"slices"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/platform/sched"
)

// maxNamedUnansweredCount bounds View.Unanswered, which alarms print.
const maxNamedUnansweredCount = 16

// recoveryProgress has the members of a snapshot that may still be in an earlier generation, with its records and its lease.
// It performs no I/O. The zero value is that of generation 0.
type recoveryProgress struct {
	generation identity.Generation
	// unanswered is ascending.
	unanswered     []placement.Position
	contacts       []identity.SnapshotContact
	assumesStopped bool
	// enteredAt is when this process entered the generation, or started in it.
	enteredAt sched.Instant
}

// newRecoveryProgress returns the progress at now. hasAnswered reports whether the node has an answer from a position.
func newRecoveryProgress(snapshot *identity.Snapshot, now sched.Instant, hasAnswered func(placement.Position) bool) recoveryProgress {
	listed := slices.Clone(snapshot.Others)
	for index := range snapshot.Founders {
		listed = append(listed, snapshot.Founders[index].Record.Position())
	}
	unanswered := slices.DeleteFunc(listed, hasAnswered)
	slices.SortFunc(unanswered, placement.Position.Compare)
	return recoveryProgress{
		generation: snapshot.Generation, unanswered: slices.Clone(unanswered), assumesStopped: snapshot.AssumesStopped, enteredAt: now,
		contacts: snapshot.Contacts,
	}
}

// isAnswer reports whether member, a verified record or nil, shows that its node has entered generation, or has no copy that counts.
func isAnswer(member *identity.Member, generation identity.Generation) bool {
	return member != nil && generation.Includes(member.Incarnation) && !member.IsFounderRecord() && !member.IsPendingRevocation()
}

// addMember must be called with every record that the table stores. It reports whether that is a new answer.
func (p *recoveryProgress) addMember(member *identity.Member) bool {
	index, found := slices.BinarySearchFunc(p.unanswered, member.Position(), placement.Position.Compare)
	if !found || !isAnswer(member, p.generation) {
		return false
	}
	p.unanswered = slices.Delete(p.unanswered, index, index+1)
	return true
}

// listFirstUnanswered returns View.Unanswered.
func (p *recoveryProgress) listFirstUnanswered() []placement.Position {
	return slices.Clone(p.unanswered[:min(len(p.unanswered), maxNamedUnansweredCount)])
}
