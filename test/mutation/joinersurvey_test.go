package mutation

func init() {
	registerMutations("joiner survey", []mutation{
		{"a missing address is not reported", detectByTest("testing/sim", "TestSurveyReportsAJoinerWithoutAnAddress"), []edit{
			{"server/node/operator.go", "n.replication.Joiner.IsWaitingForAddress()", "false"},
		}},
	})
}
