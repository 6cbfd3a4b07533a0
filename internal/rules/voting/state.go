// Package voting decides in which keys a node may vote. It performs no I/O.
//
// Invariants:
//   - A key is in StateComplete only if the node has been in its group, with an unbroken lease and no loss of records,
//     since the start of a comparison with OutcomeComplete.
//   - After a comparison with OutcomeComplete, the node has every record that was saved before it began, unless every copy is destroyed.
//   - A member that leaves the group of a key stays its former holder until such a comparison has begun after that,
//     or else the node reports DiskSuspect and no history there until then.
//   - Outside its groups, a node that has not completed a key since its entry keeps those former holders, or else reports DiskUnverified.
//
// The caller saves Ledger.Export atomically with the member table, and reports every change of the view before it publishes that view.
package voting

// State is what a node may do for a key. The states are in ascending order of their rights, and every vote also needs a lease.
type State uint8

// The states.
const (
	// StateOutside means that the node is not in the key's group.
	StateOutside State = iota
	// StateSuspended is StateDeferred after EventInterrupt. Unlike StateCatchingUp, it does not prolong the node's catch-up.
	StateSuspended
	// StateCatchingUp means that the node may have missed writes or lost records, and has not compared the key since.
	StateCatchingUp
	// StateDeferred means that the node has replaced an evicted member, and postpones the copy of the older records.
	StateDeferred
	// StateFetching means that the node has entered the group, and has not compared the key since.
	StateFetching
	// StateIncomplete means that the node has what the reachable members have, or a full disk.
	StateIncomplete
	// StateComplete means that the node may vote absent.
	StateComplete
)

// MayVote reports whether s allows receipts and proofs.
func (s State) MayVote() bool { return s >= StateDeferred }

// IsCompared reports whether the node has finished a comparison, and so is not fetching the key's record.
func (s State) IsCompared() bool { return s >= StateIncomplete }

// IsDeferred reports whether the copy of the older records has a deadline, before which it need not start.
func (s State) IsDeferred() bool { return s == StateDeferred || s == StateSuspended }

// Event is a cause of a change of State.
type Event uint8

// The events.
const (
	// EventEnter and EventExit are the node's entry into the key's group, and its exit.
	EventEnter Event = iota
	EventExit
	// EventDefer follows an EventEnter that an eviction caused.
	EventDefer
	// EventInterrupt is a start, a lapse of the lease or a loss of records.
	EventInterrupt
	// EventCompareIncomplete and EventCompareComplete end a comparison that began after the last EventEnter and EventInterrupt.
	EventCompareIncomplete
	EventCompareComplete
)

// Apply returns the state after event. It is the only transition function.
func (s State) Apply(event Event) State {
	switch {
	case event == EventEnter && s == StateOutside:
		return StateFetching
	case event == EventExit || s == StateOutside:
		return StateOutside
	case event == EventDefer && s == StateFetching:
		return StateDeferred
	case event == EventInterrupt && s.IsDeferred():
		return StateSuspended
	case event == EventInterrupt:
		return StateCatchingUp
	case event == EventCompareIncomplete:
		return max(s, StateIncomplete)
	case event == EventCompareComplete:
		return StateComplete
	}
	return s
}
