package mutation

func init() {
	const ledger = "rules/voting/ledger.go"
	byHistory := detectByTest("rules/voting", "TestHistoryOutlastsRestartsButNoLossOrExit")
	registerMutations("history", []mutation{
		{"a restart drops it", byHistory, []edit{{"rules/voting/saved.go", "saved.PreviouslyComplete.Add(saved.History...)", "saved.History"}}},
		{"it outlasts a loss", byHistory, []edit{{ledger, "l.previouslyComplete = l.previouslyComplete.Subtract(keys)", ""}}},
		{"it outlasts an exit", byHistory, []edit{{ledger, "l.previouslyComplete = l.previouslyComplete.Intersect(responsibility)", ""}}},
		{"every interrupted key has one", byHistory, []edit{{ledger, "l.ListKeys(StateCatchingUp).Intersect(l.previouslyComplete)", "l.ListKeys(StateCatchingUp)"}}},
	})
}
