package mutation

func init() {
	byLedgerTest := detectByTest("rules/voting", "TestCompleteCopyResolvesEarlierEvictions")
	registerMutations("copied", []mutation{
		{"a copy resolves no eviction", byLedgerTest, []edit{{"rules/voting/ledger.go", " || l.copies.hasResolved(keys, position)", ""}}},
		{"a copy resolves a later eviction", byLedgerTest, []edit{{"rules/voting/copied.go", "known.since > h.epoch", "false"}}},
		{"a copy outlasts a loss", byLedgerTest, []edit{{"rules/voting/ledger.go", "l.copies.keys.Subtract(keys)", "l.copies.keys"}}},
	})
}
