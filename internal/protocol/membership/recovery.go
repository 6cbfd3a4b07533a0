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
	// unanswered is ascending.
	unanswered     []placement.Position
	assumesStopped bool
	// enteredAt is when this process entered the generation, or started in it.
	enteredAt sched.Instant
}

// newRecoveryProgress returns the progress at now. findRecord returns the latest record at a position, or nil.
func newRecoveryProgress(snapshot *identity.Snapshot, now sched.Instant, findRecord func(placement.Position) *identity.Member) recoveryProgress {
	listed := slices.Clone(snapshot.Others)
	for index := range snapshot.Founders {
		listed = append(listed, snapshot.Founders[index].Record.Position())
	}
	unanswered := slices.DeleteFunc(listed, func(position placement.Position) bool {
		known := findRecord(position)
		return known != nil && isAnswer(known)
	})
	slices.SortFunc(unanswered, placement.Position.Compare)
	return recoveryProgress{unanswered: slices.Clone(unanswered), assumesStopped: snapshot.AssumesStopped, enteredAt: now}
}

// isAnswer reports whether member, a record of the current generation, shows that its node has entered that or is lost.
func isAnswer(member *identity.Member) bool { return !member.IsFounderRecord() }

// addMember must be called with every record that the table stores.
func (p *recoveryProgress) addMember(member *identity.Member) {
	index, found := slices.BinarySearchFunc(p.unanswered, member.Position(), placement.Position.Compare)
	if found && isAnswer(member) {
		p.unanswered = slices.Delete(p.unanswered, index, index+1)
	}
}

// listFirstUnanswered returns View.Unanswered.
func (p *recoveryProgress) listFirstUnanswered() []placement.Position {
	return slices.Clone(p.unanswered[:min(len(p.unanswered), maxNamedUnansweredCount)])
}
