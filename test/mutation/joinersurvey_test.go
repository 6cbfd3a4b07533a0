package mutation

func init() {
	registerMutations("joiner survey", []mutation{
		{"a missing address is not reported", detectByTest("sim", "TestSurveyReportsAJoinerWithoutAnAddress"), []edit{
			{"node/operator.go", "n.replication.IsWaitingForAddress()", "false"},
		}},
	})
}
