package health

import (
	"slices"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
)

func TestOnlyAMemberPromisesGoodCopies(t *testing.T) {
	for state, expected := range map[identity.State]bool{identity.StateActive: true, identity.StateLeaving: true, identity.StateDeparted: false, identity.StateRevoked: false} {
		_, problems := Evaluate(Observation{Status: api.Status{State: state, RecordCount: 1, DamagedCount: 1}})
		index := slices.IndexFunc(problems, func(problem api.Problem) bool { return problem.Code == CodeDamagedRecords })
		if index < 0 || strings.Contains(problems[index].Summary, "fetches") != expected {
			t.Errorf("a node in state %s has the problems %v, expected damaged records that it fetches: %t", state, problems, expected)
		}
	}
}
