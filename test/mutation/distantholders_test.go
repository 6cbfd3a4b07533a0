package mutation

func init() {
	withSpace := detectByTest("testing/sim", "TestEmptiedGroupFindsDistantHolders/with space")
	registerMutations("voting", []mutation{
		{"rule 3 needs no distant source", detectByTest("rules/voting", "TestSuspectGroupNeedsDistantSources"), []edit{{"rules/voting/verdict.go", "&& s.HasUnaskedDistant {", "&& false {"}}},
		{"a restored history spares the distant sources", detectByTest("testing/sim", "TestRestoredGroupLearnsOfDistantHolders"), []edit{
			{"rules/voting/verdict.go", "&& s.HasUnaskedDistant {", "&& s.HasUnaskedDistant && !s.hasCredibleHistory() {"},
		}},
		{"distant members end at any 7 active ones", withSpace, []edit{{"rules/voting/searchradius.go", "member.Incarnation == 0 && member.GetStateSequence() == 0", "true"}}},
		{"full node adopts no distant holder", detectByTest("testing/sim", "TestEmptiedGroupFindsDistantHolders/without space"), []edit{{"protocol/replication/comparison/reconcile.go", "result.answer.Parts[0].Count > 0", "false"}}},
	})
}
