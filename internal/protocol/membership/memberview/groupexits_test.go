package memberview

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/rules/voting"
	"github.com/fenwick-commons/fenwick/internal/testing/fakemember"
)

func TestGroupExitsAgreeWithAComparisonOfEveryCell(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	byPosition := func(a, b voting.FormerHolder) int { return a.Position.Compare(b.Position) }
	for _, ringCount := range []int{1, 4} {
		members := fakemember.NewOnRings(80, ringCount)
		for range 100 {
			previous, next := buildViewWithEvictions(members, random.Float64(), random), buildViewWithEvictions(members, random.Float64(), random)
			actual, expected := listGroupExits(previous, next), compareGroups(previous, next, previous.Retained.Add(next.Retained...)).holders
			slices.SortFunc(actual, byPosition)
			slices.SortFunc(expected, byPosition)
			if !reflect.DeepEqual(actual, expected) {
				t.Fatalf("from %d to %d members on %d rings, the exits are %v, expected %v", previous.MemberCount, next.MemberCount, ringCount, actual, expected)
			}
		}
	}
}
