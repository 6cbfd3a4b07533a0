package sim

import (
	"errors"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
	"github.com/fenwick-commons/fenwick/internal/server/health"
)

// surveyJoiner returns the problems of joiner in a survey of the network, from which "fenwick revoke" decides whether it counts.
func (f *guardFixture) surveyJoiner(joiner *member) []api.ProblemCode {
	var survey api.NetworkStatus
	f.callThrough(f.nearest[0], func(entry *member, _ *trackedRecord) { survey = entry.run.node.SurveyNetwork() }, nil)
	index := slices.IndexFunc(survey.Nodes, func(node api.NodeSummary) bool { return node.Position == joiner.certificate.Position })
	f.require(index >= 0 && slices.Contains(survey.Nodes[index].Problems, health.CodeJoining), "the survey has %+v, expected %v as joining", survey.Nodes, joiner)
	return survey.Nodes[index].Problems
}

func TestSurveyReportsAJoinerWithoutAnAddress(t *testing.T) {
	t.Parallel()
	runGuardTest(t, "before the alarm", groupSize, func(f *guardFixture) {
		joiner, reachabilityErr := f.admitAtKey(), errors.New("peers cannot connect to this node")
		joiner.checkReachable = func() error { return reachabilityErr }
		f.dropAllRequests(wire.MethodFetch)
		f.startNode(joiner)
		f.sleep(settleDuration)
		problems := f.surveyJoiner(joiner)
		f.require(slices.Contains(problems, health.CodeNoAddress), "%v has the problems %v, expected %s", joiner, problems, health.CodeNoAddress)
		reachabilityErr = nil
		problems = f.surveyJoiner(joiner)
		f.require(len(problems) == 1, "%v has an address and the problems %v, expected only %s", joiner, problems, health.CodeJoining)
	})
}
