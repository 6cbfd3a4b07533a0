package lifecycle

import "github.com/fenwick-commons/fenwick/internal/core/identity"

// Intent is what a process knows about a finished leave of its node.
type Intent uint8

// The intents.
const (
	// IntentNone belongs to a disk that has no finished leave.
	IntentNone Intent = iota
	// IntentStayOut belongs to the disk on which the leave has finished.
	IntentStayOut
	// IntentRejoin is the operator's request at the start.
	IntentRejoin
)

// DecideReturn returns the unsigned record with which a node that is evicted or has left returns, or own and false if it stays as it is.
// With a failed disk it stays out, because it could neither confirm a newcomer nor answer a comparison.
func DecideReturn(own identity.Member, intent Intent, isDiskFailed bool) (identity.Member, bool) {
	hasLeft := own.State == identity.StateDeparted
	switch {
	case isDiskFailed || hasLeft && intent == IntentStayOut:
		return own, false
	case hasLeft && intent == IntentRejoin:
		return ApplyEvent(own, EventRejoin)
	}
	return ApplyEvent(own, EventReturn)
}

// AdoptRecord returns the record that replaces own, the node's record, when it gets received from a peer.
// An eviction applies to a whole incarnation, so it does not undo a leave that its signers had not heard of.
func AdoptRecord(own, received *identity.Member) *identity.Member {
	if len(received.Evictions) == 0 || received.Incarnation != own.Incarnation || received.GetStateSequence() >= own.GetStateSequence() {
		return received
	}
	evicted := *own
	evicted.Evictions = received.Evictions
	return &evicted
}

// IsEvictionOf reports whether adopted, a result of AdoptRecord, only evicts own. Any other record is from another process.
func IsEvictionOf(own, adopted *identity.Member) bool {
	return len(adopted.Evictions) > 0 && adopted.Incarnation == own.Incarnation && adopted.Sequence == own.Sequence
}
