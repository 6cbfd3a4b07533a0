package mutation

func init() {
	namedEviction := detectByTest("rules/voting", "TestNamedEvictionUnderRule3")
	registerMutations("outdated name", []mutation{
		{"an unseen leave is covered at once", detectByTest("testing/sim", "TestUnseenLeaveIsCoveredOnlyAfterAComparison"), []edit{
			{"protocol/membership/publish.go", "if previous == nil || previous.GetState() != identity.StateLeaving ||", "if previous = member; false ||"},
		}},
		{"a covered leaver is faulty", detectByTest("testing/sim", "TestOneOutdatedListRevivesNoResolvedLeavers"), []edit{
			{"rules/voting/verdict.go", "presence != PresenceMember && s.IsCovered(tenure)", "presence == PresenceEvicted && s.IsCovered(tenure)"},
		}},
		{"rule 3 disregards every name", namedEviction, []edit{{"rules/voting/outdatedname.go", "!slices.ContainsFunc(s.Sources, isOnlyNamed) ||", "!slices.ContainsFunc(s.Sources[:0], isOnlyNamed) ||"}}},
		{"an eviction behind the founders does not count", detectByTest("testing/sim", "TestRestoredFoundersHideNoEvictedSuccessor"), []edit{
			{"rules/voting/forgotten.go", "s.isForgotten(tenure) {", "s.isForgotten(tenure) && !s.isBehindGroupOf(s.listRadiusBounds(), tenure.Position) {"},
		}},
		{"6 members bound the radius", namedEviction, []edit{{"rules/voting/outdatedname.go", "nearerCount == quorum.GroupSize", "nearerCount == quorum.GroupSize-1"}}},
	})
}
