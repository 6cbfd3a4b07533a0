package mutation

func init() {
	byLedgerTest := detectByTest("voting", "TestCompleteCopyResolvesEarlierEvictions")
	registerMutations("copied", []mutation{
		{"a copy resolves no eviction", detectByTest("sim", "TestNewcomersRaiseNoAlarmForOldEvictions"), []edit{{"voting/ledger.go", " || l.copies.hasResolved(keys, position)", ""}}},
		{"a copy resolves a later eviction", byLedgerTest, []edit{{"voting/copied.go", "known.since > h.epoch", "false"}}},
		{"a copy outlasts a loss", byLedgerTest, []edit{{"voting/ledger.go", "l.copies.keys.Subtract(keys)", "l.copies.keys"}}},
	})
}
