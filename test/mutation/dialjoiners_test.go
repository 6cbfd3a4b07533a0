package mutation

func init() {
	registerMutations("dialjoiners", []mutation{
		{"no member dials a waiting joiner", detectByTest("protocol/membership", "TestUndialableMembersDialAWaitingJoiner"), []edit{
			{"protocol/membership/probe/prober.go", "p.client.Runtime.Go(func() { p.runJoinerDials(heartbeatInterval) })", ""},
		}},
		{"a displaced member does not dial the joiner", detectByTest("protocol/membership", "TestEveryAffectedMemberListsTheJoiner"), []edit{
			{"protocol/membership/memberview/panel.go", "member.Position() != v.Self.Position() && addIfJoining(member)", "member != nil"},
		}},
	})
}
