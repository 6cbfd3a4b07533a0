package mutation

func init() {
	registerMutations("membership", []mutation{
		{"lost table never recounts its sources", detectByTest("protocol/membership", "TestRevocationCompletesTheRecoveryOfLostTables"), []edit{{"protocol/membership/firststart.go", "h.tableSources, isSource = nil, false", ""}}},
	})
}
