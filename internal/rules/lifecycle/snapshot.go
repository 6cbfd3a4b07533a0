package lifecycle

import "github.com/fenwick-commons/fenwick/internal/core/identity"

// ClassifySnapshotTable returns the state of a table that a snapshot has just replaced. namesProcess reports that the authority
// signed the snapshot for this process. For any other it may be years old, like the network file.
func ClassifySnapshotTable(namesProcess bool) TableState {
	if namesProcess {
		return TableEstablished
	}
	return TableLost
}

// AnswerSnapshot returns the unsigned first record of a node in generation, and false if the node is revoked.
// previous is its last record, and listed is its record in the snapshot, or nil.
// An unfinished leave ends, because its record may be from before a rejoin that the lost tables had.
func AnswerSnapshot(generation identity.Generation, previous identity.Member, listed *identity.Member, intent Intent) (identity.Member, bool) {
	answer := identity.Member{
		Certificate: previous.Certificate, Incarnation: generation.GetFounderIncarnation() + 1, Sequence: 1, State: identity.StateJoining,
	}
	switch {
	case listed != nil && listed.State == identity.StateRevoked:
		return *listed, false
	case intent == IntentStayOut:
		answer.State = identity.StateDeparted
	case listed != nil:
		return *listed, true
	}
	return answer, true
}
