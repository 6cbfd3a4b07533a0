// Package lifecycle has the changes that a node may make to its own state. An eviction and a revocation are the acts of others.
package lifecycle

import "github.com/fenwick-commons/fenwick/internal/core/identity"

// Event is a cause for a node to sign a record with another state or reach.
type Event uint8

// The events.
const (
	// EventTakeOver adds copied keys to the reach.
	EventTakeOver Event = iota
	// EventActivate follows the copy of the whole range.
	EventActivate
	// EventStepBack gives the node's groups another member while it catches up.
	EventStepBack
	// EventLeave is the operator's request.
	EventLeave
	// EventCancelLeave follows concurrent leaves that have left too few active members.
	EventCancelLeave
	// EventDepart follows the pruning of the last record.
	EventDepart
	// EventReturn is the discovery by a running node that it was evicted or has departed. It raises the incarnation.
	EventReturn
	// EventRejoin is EventReturn for a node whose operator wants it back after a finished leave.
	EventRejoin
)

// IsExit reports whether e takes the node out of its groups, or ends its leave. The new record must then be durable before any peer learns of it:
// a node that forgot it in a power loss could give receipts in the old group while its successor votes absent in the new one.
func (e Event) IsExit() bool { return e == EventLeave || e == EventStepBack || e == EventDepart }

func (e Event) isReturn() bool { return e == EventReturn || e == EventRejoin }

type transition struct {
	from  identity.State
	event Event
}

// transitions is keyed by the state that the node signed, which an eviction does not change.
var transitions = map[transition]identity.State{
	{identity.StateJoining, EventTakeOver}:    identity.StateJoining,
	{identity.StateJoining, EventActivate}:    identity.StateActive,
	{identity.StateJoining, EventLeave}:       identity.StateLeaving,
	{identity.StateJoining, EventReturn}:      identity.StateJoining,
	{identity.StateActive, EventStepBack}:     identity.StateJoining,
	{identity.StateActive, EventLeave}:        identity.StateLeaving,
	{identity.StateActive, EventReturn}:       identity.StateJoining,
	{identity.StateLeaving, EventCancelLeave}: identity.StateJoining,
	{identity.StateLeaving, EventDepart}:      identity.StateDeparted,
	{identity.StateLeaving, EventReturn}:      identity.StateLeaving,
	{identity.StateDeparted, EventReturn}:     identity.StateLeaving, // The disk is from before the leave, and may have records to prune.
	{identity.StateDeparted, EventRejoin}:     identity.StateJoining,
}

// ApplyEvent returns member after event, without a reach and not signed again, and false if event is not allowed.
func ApplyEvent(member identity.Member, event Event) (identity.Member, bool) {
	state, isAllowed := transitions[transition{member.State, event}]
	if !isAllowed || member.IsPresent() == event.isReturn() {
		return member, false
	}
	if event.isReturn() {
		member.Incarnation++
	}
	member.State, member.Reach, member.Evictions = state, nil, nil
	return member, true
}
