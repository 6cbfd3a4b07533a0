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
		"eviction":                {identity.StateActive, identity.Member{State: identity.StateActive, Evictions: make([]identity.EvictionVote, 1)}, []networklog.State{absent, absent}},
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

func TestEachDepartureIsRecordedOnceWithItsCause(t *testing.T) {
	const absent, active, leaving = networklog.StateAbsent, networklog.StateActive, networklog.StateLeaving
	newTable := func(state identity.State, incarnation uint64, voteCount int) []*identity.Member {
		return []*identity.Member{{State: state, Incarnation: incarnation, Evictions: make([]identity.EvictionVote, voteCount)}}
	}
	evicted, left := newTable(identity.StateLeaving, 0, 1), newTable(identity.StateDeparted, 0, 0)
	for name, testCase := range map[string]struct {
		tables   [][]*identity.Member
		expected []networklog.State
	}{
		"eviction during a leave":     {[][]*identity.Member{newTable(identity.StateLeaving, 0, 0), evicted}, []networklog.State{leaving, absent, absent}},
		"eviction before the log":     {[][]*identity.Member{evicted, newTable(identity.StateLeaving, 0, 2), nil}, []networklog.State{absent, absent}},
		"leave before the log":        {[][]*identity.Member{left, nil}, []networklog.State{leaving, absent}},
		"leave after an eviction":     {[][]*identity.Member{evicted, left}, []networklog.State{absent, absent, leaving, absent}},
		"eviction of a returner":      {[][]*identity.Member{left, newTable(identity.StateJoining, 1, 1)}, []networklog.State{leaving, absent, absent, absent}},
		"return":                      {[][]*identity.Member{evicted, newTable(identity.StateActive, 1, 0)}, []networklog.State{absent, absent, active}},
		"revocation of a leaver":      {[][]*identity.Member{left, newTable(identity.StateRevoked, 9, 0), nil}, []networklog.State{leaving, absent}},
		"removal without a tombstone": {[][]*identity.Member{newTable(identity.StateActive, 0, 0), nil, nil}, []networklog.State{active, absent}},
	} {
		log := newOpenLog()
		for _, table := range testCase.tables {
			log.recordMembers(table)
		}
		var actual []networklog.State
		for _, state := range networklog.WalkStates(log.encoder.SignCheckpoint(0).Content) {
			actual = append(actual, state)
		}
		if !slices.Equal(actual, testCase.expected) {
			t.Errorf("%s: the entries have the states %v, expected %v", name, actual, testCase.expected)
		}
	}
}
