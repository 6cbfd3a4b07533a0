package mutation

func init() {
	byModel := detectByTest("rules/voting", "TestCompleteSampleHasEverySavedRecord")
	byCost, byStall := detectByTest("testing/sim", "TestMembershipEventCostsWhatItChanges"), detectByTest("testing/sim", "TestStalledCellBacksOff")
	registerMutations("sample", []mutation{
		{"three members suffice", byModel, []edit{{"rules/voting/sample.go", "quorum.Intersecting + 1", "quorum.Intersecting"}}},
		{"an entrant counts", byModel, []edit{{"rules/voting/sample.go", " && !s.isEntrant(source.Position)", ""}}},
		{"every comparison asks the whole group", byCost, []edit{{"protocol/replication/repair.go", "!sampled.Covers(cell.Range)", "true"}}},
		{"a stalled cell has no backoff", byStall, []edit{{"protocol/replication/reconcile.go", " || s.isStalled(cell)", ""}}},
		{"a stalled cell ignores the awaited members", byStall, []edit{{"protocol/replication/stall.go", "awaited != s.describeAwaited(awaited.position)", "false"}}},
	})
}
