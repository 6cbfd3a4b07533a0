package memberview

import (
	"slices"
	"testing"

	"github.com/fenwick-commons/fenwick/internal/core/identity"
	"github.com/fenwick-commons/fenwick/internal/core/placement"
)

func TestMemoIsBounded(t *testing.T) {
	var squares memo[int, int]
	computeCount := 0
	for index := range 6 * maxMemoCount {
		key := index / 2
		if actual := squares.getOrCompute(key, func() int { computeCount++; return key * key }); actual != key*key || len(squares.values) > maxMemoCount {
			t.Fatalf("getOrCompute(%d) = %d with %d cached values", key, actual, len(squares.values))
		}
	}
	if computeCount != 3*maxMemoCount {
		t.Errorf("%d keys were computed %d times", 3*maxMemoCount, computeCount)
	}
}

func TestInheritedPanelsMatchComputedPanels(t *testing.T) {
	members := make([]*identity.Member, 40)
	for index := range members {
		members[index] = &identity.Member{Certificate: identity.Certificate{Position: placement.Position{byte(6 * index)}}, State: identity.StateActive}
	}
	subject := members[0].Position()
	for name, change := range map[string]func(*identity.Member){
		"sequence": func(member *identity.Member) { member.Sequence++ },
		"state":    func(member *identity.Member) { member.State = identity.StateLeaving },
		"position": func(member *identity.Member) { member.Certificate.Position[1]++ },
	} {
		table := newTable(t, members)
		previous := beginChange(nil, members[0], table).BuildView()
		changed := *previous.ListPanel(subject)[0]
		table.RemoveMember(changed.Position())
		change(&changed)
		replaceMember(table, changed)
		inheriting := beginChange(previous, members[0], table).BuildView()
		if !slices.Equal(inheriting.ListPanel(subject), New(members[0], inheriting.ListMembers(), 1).ListPanel(subject)) {
			t.Errorf("after a change of a member's %s, the inherited panel differs from the computed one", name)
		}
		if isInherited := inheriting.panels == previous.panels; isInherited != (name == "sequence") {
			t.Errorf("after a change of a member's %s, the view inherits the panels: %v", name, isInherited)
		}
	}
}
