package mutation

func init() {
	registerMutations("membership", []mutation{
		{"lost table never recounts its sources", detectByTest("protocol/membership", "TestRevocationCompletesTheRecoveryOfLostTables"), []edit{{"protocol/membership/catchup/losttable.go", "c.tableSources, isSource = nil, false", ""}}},
	})
}
