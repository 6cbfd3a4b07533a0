package mutation

func init() {
	registerMutations("dialjoiners", []mutation{
		{"no member dials a waiting joiner", detectByTest("membership", "TestUndialableMembersDialAWaitingJoiner"), []edit{
			{"membership/service.go", "s.runtime.Go(s.runJoinerDials)", ""},
		}},
		{"a displaced member does not dial the joiner", detectByTest("membership", "TestEveryAffectedMemberListsTheJoiner"), []edit{
			{"membership/dialjoiners.go", "activeCount <= quorum.PanelSize;", "activeCount < 0;"},
		}},
	})
}
