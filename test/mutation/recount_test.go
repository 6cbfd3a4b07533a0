package mutation

func init() {
	registerMutations("membership", []mutation{
		{"lost table never recounts its sources", detectByTest("membership", "TestRevocationCompletesTheRecoveryOfLostTables"), []edit{{"membership/firststart.go", "h.tableSources, isSource = nil, false", ""}}},
	})
}
