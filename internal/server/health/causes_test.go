package health

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/api"
	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
	"github.com/fenwick-commons/fenwick/internal/peer/wire"
)

// buildSurvey returns memberCount healthy members, of which the first two share a failure domain.
func buildSurvey(memberCount int) (ring *placement.Ring, members []*identity.Member, reports []wire.Report) {
	ring, positions := newRing(rand.New(rand.NewPCG(1, 1)), memberCount)
	issuer := identity.NewRootIssuer(identity.DeriveKey(identity.Seed{1}))
	for index, position := range positions {
		terms := identity.TermFields{Serial: 1}.WithGrant(identity.Grant{Domain: string(rune('a' + max(index, 1)))})
		members = append(members, &identity.Member{Certificate: issuer.IssueCertificate(identity.PublicKey{}, position, "", terms)})
		reports = append(reports, wire.Report{Position: position, Health: api.HealthOK, Held: NewSpans(ring.FindResponsibility(position)).Pack()})
	}
	return ring, members, reports
}

func TestDomainLossCountsMembersThatRefuseWrites(t *testing.T) {
	for name, testCase := range map[string]struct {
		health   api.Health
		problems []api.ProblemCode
		expected float64
	}{
		"healthy":     {api.HealthOK, nil, 0},
		"unreachable": {"", nil, 1},
		"full":        {api.HealthWarning, []api.ProblemCode{CodeFull}, 1},
	} {
		ring, members, reports := buildSurvey(7)
		reports[6].Health, reports[6].Problems = testCase.health, testCase.problems
		if loss := EvaluateNetwork(ring, members, reports).Domains.Largest; loss.MemberCount != 2 || loss.UnwritableShare != testCase.expected {
			t.Errorf("beside a member that is %s, the loss is %+v, expected 2 members and an unwritable share of %v", name, loss, testCase.expected)
		}
	}
}

func TestSmallSideSuspectsItsOwnConnection(t *testing.T) {
	for silentCount, expected := range map[int]bool{6: false, 16: true} {
		ring, members, reports := buildSurvey(18)
		for index := range silentCount {
			reports[index] = wire.Report{Position: reports[index].Position}
		}
		if summary := EvaluateNetwork(ring, members, reports).Summary; strings.Contains(summary, "its own connection") != expected {
			t.Errorf("with %d of 18 members silent the summary is %q, expected a suspicion of the gateway = %t", silentCount, summary, expected)
		}
		observation := Observation{HasLease: true, UnwritableShare: 1, WriteBlockers: make([]api.BlockingMember, silentCount)}
		observation.Status.NeighborCount, observation.Status.UnreachableNeighbors = 17, make([]placement.Position, silentCount)
		observation.Status.LiveCopyShares = api.CopyShares{1: 1}
		_, problems := Evaluate(observation)
		if first := problems[0]; strings.Contains(first.Summary, "Members responsible") == expected || strings.Contains(first.Advice, "its internet connection") != expected {
			t.Errorf("with %d of 17 neighbors silent the first problem is %+v, expected a suspicion of the node = %t", silentCount, first, expected)
		}
	}
}

func TestFullNeighborsAreNoLostCopies(t *testing.T) {
	observation := Observation{HasLease: true, UnwritableShare: 1}
	observation.Status.LiveCopyShares = api.CopyShares{7: 1}
	if _, problems := Evaluate(observation); problems[0].Code != CodeNoQuorum || strings.Contains(problems[0].Summary, "fewer than") || !strings.Contains(problems[0].Advice, "more space") {
		t.Errorf("the first problem is %+v, expected a lack of space and not of copies", problems[0])
	}
}
