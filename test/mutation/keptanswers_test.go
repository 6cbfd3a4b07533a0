package mutation

func init() {
	registerMutations("kept answer", []mutation{
		{"a later loss does not matter", detectByTest("testing/sim", "TestEarlierAnswerHidesNoCopyOnAJoiner"), []edit{
			{"rules/voting/keptanswer.go", "s.IntactSince <= earlier.StartedAt && ", ""},
		}},
		{"a gone member does not matter", detectByTest("rules/voting", "TestEarlierAnswerCountsOnlyWithoutALoss"), []edit{
			{"rules/voting/keptanswer.go", "s.FindPresence(tenure) == PresenceGone", "false"},
		}},
		{"no answer is kept", detectByTest("testing/sim", "TestAnswersOfNearbyMembersAddUp"), []edit{
			{"protocol/replication/comparison/attempts.go", ", kept: c.listAnswersToKeep(verdict)", ""},
		}},
	})
}
