package mutation

func init() {
	byExpiry := detectByTest("rules/voting", "TestExpiryOfUnresolvedHolders")
	registerMutations("voting", []mutation{
		{"full node adopts no former holder", detectByTest("testing/sim", "TestFullNewcomersPassFormerHoldersOn/no holder stays"), []edit{{"protocol/replication/comparison/reconcile.go", " || finished.LacksOnlySpace && !isComplete", ""}}},
		{"read asks no former holder", detectByTest("testing/sim", "TestFullNewcomersPassFormerHoldersOn/2 holders stay"), []edit{{"protocol/coordinator/otherholders.go", "slices.Contains(incompleteStatuses, r.statuses[index])", "index < 0"}}},
		{"unresolved holder expires without a trace", detectByTest("rules/voting", "TestRandomHistoriesWithFullNewcomers"), []edit{{"rules/voting/ledger.go", "holder.Keys.Intersect(l.incompleteExits)", "holder.Keys.Intersect(nil)"}}},
		{"overflow expires without a trace", byExpiry, []edit{{"rules/voting/ledger.go", "l.markUnverified(l.overflow.keys.Subtract(retained))", ""}}},
		{"verdict from before an exit confirms a first tenure", byExpiry, []edit{{"rules/voting/ledger.go", ".Subtract(l.incompleteExits)", ""}}},
	})
}
