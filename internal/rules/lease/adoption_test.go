package lease

import (
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

func TestOnlyALostReturnDropsTheBasis(t *testing.T) {
	own := identity.Member{State: identity.StateActive, Incarnation: 1, Sequence: 3}
	for name, testCase := range map[string]struct {
		adopted identity.Member
		isKept  bool
	}{
		"the same incarnation": {identity.Member{State: identity.StateJoining, Incarnation: 1, Sequence: 4}, true},
		"a raise":              {identity.Member{State: identity.StateActive, Incarnation: 2, Sequence: 4}, true},
		"a return":             {identity.Member{State: identity.StateJoining, Incarnation: 2, Sequence: 4}, false},
		"a finished return":    {identity.Member{State: identity.StateActive, Incarnation: 2, Sequence: 5}, false},
	} {
		holder := Holder{Basis: Basis{Incarnation: 1, Panel: make([]MemberID, 1)}}
		if holder.NoteAdoptedRecord(&own, &testCase.adopted); len(holder.Basis.Panel) > 0 != testCase.isKept {
			t.Errorf("%s: the basis is %v, expected it to be kept: %t", name, holder.Basis, testCase.isKept)
		}
	}
}
