package notary

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/storage/networklog"
)

func TestEveryLeaveHasALeavingEntry(t *testing.T) {
	const absent, leaving = networklog.StateAbsent, networklog.StateLeaving
	for name, testCase := range map[string]struct {
		previous identity.State
		next     identity.Member
		expected []networklog.State
	}{
		"leave between two reads": {identity.StateActive, identity.Member{State: identity.StateDeparted}, []networklog.State{leaving, absent}},
		"leave of a newcomer":     {identity.StateJoining, identity.Member{State: identity.StateDeparted}, []networklog.State{leaving, absent}},
		"recorded leave":          {identity.StateLeaving, identity.Member{State: identity.StateDeparted}, []networklog.State{absent}},
		"earlier leave":           {identity.StateDeparted, identity.Member{State: identity.StateDeparted}, nil},
		"eviction":                {identity.StateActive, identity.Member{State: identity.StateActive, Evictions: make([]identity.EvictionVote, 1)}, []networklog.State{absent}},
		"revocation":              {identity.StateActive, identity.Member{State: identity.StateRevoked}, []networklog.State{absent}},
	} {
		log := newOpenLog()
		log.observeTable(0, &identity.Member{State: testCase.previous})
		log.recordMembers([]*identity.Member{&testCase.next})
		var actual []networklog.State
		for _, state := range networklog.WalkStates(log.encoder.SignCheckpoint(1).Content) {
			actual = append(actual, state)
		}
		if !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: the entries have the states %v, expected %v", name, actual, testCase.expected)
		}
	}
}
