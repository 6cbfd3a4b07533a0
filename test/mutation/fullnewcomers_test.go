package mutation

func init() {
	byExpiry := detectByTest("voting", "TestExpiryOfUnresolvedHolders")
	registerMutations("voting", []mutation{
		{"full node adopts no former holder", detectByTest("sim", "TestFullNewcomersPassFormerHoldersOn/no holder stays"), []edit{{"replication/reconcile.go", " || finished.LacksOnlySpace && !isComplete", ""}}},
		{"read asks no former holder", detectByTest("sim", "TestFullNewcomersPassFormerHoldersOn/2 holders stay"), []edit{{"replication/formerholders.go", "r.statuses[index] == wire.StatusNotHeld", "index < 0"}}},
		{"unresolved holder expires without a trace", detectByTest("voting", "TestRandomHistoriesWithFullNewcomers"), []edit{{"voting/ledger.go", "holder.Keys.Intersect(l.incompleteExits)", "holder.Keys.Intersect(nil)"}}},
		{"overflow expires without a trace", byExpiry, []edit{{"voting/ledger.go", "l.unverified = l.unverified.Add(l.overflow.keys.Subtract(retained)...)", ""}}},
		{"verdict from before an exit confirms a first tenure", byExpiry, []edit{{"voting/ledger.go", ".Subtract(l.incompleteExits)", ""}}},
	})
}
