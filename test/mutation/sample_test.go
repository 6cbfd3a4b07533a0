package mutation

func init() {
	byModel := detectByTest("rules/voting", "TestCompleteSampleHasEverySavedRecord")
	byCost, byStall := detectByTest("testing/sim", "TestMembershipEventCostsWhatItChanges"), detectByTest("testing/sim", "TestStalledCellBacksOff")
	registerMutations("sample", []mutation{
		{"three members suffice", byModel, []edit{{"rules/voting/sample.go", "quorum.Intersecting + 1", "quorum.Intersecting"}}},
		{"an entrant counts", byModel, []edit{{"rules/voting/sample.go", " && !s.isEntrant(source.Position)", ""}}},
		{"every comparison asks the whole group", byCost, []edit{{"protocol/replication/repair/scheduler.go", "!sampled.Covers(cell.Range)", "true"}}},
		{"a sample ends the check of a recent write", detectByTest("protocol/replication/comparison", "TestSampleEndsNoPeriodicCheckOfARecentWrite"), []edit{
			{"protocol/replication/comparison/differencereport.go", "!c.ownReport.HasHistory ||", "true ||"},
		}},
		{"a stalled cell has no backoff", byStall, []edit{{"protocol/replication/repair/scheduler.go", "due.Subtract(waiting).Subtract(r.stalled)", "due.Subtract(waiting)"}}},
		{"a complete member of a stalled cell has no backoff", detectByTest("testing/sim", "TestStalledCellsCostAnIdleNetworkLittle/4 restarts"), []edit{
			{"protocol/replication/repair/stall.go", "!localState.Ledger.GetState(keys).IsCompared()", "localState.Ledger.GetState(keys) != voting.StateIncomplete"},
		}},
		{"a copy keeps the slot of its ring", detectByTest("testing/sim", "TestRestartDuringARepairOnManyRingsStopsNoWrites"), []edit{
			{"protocol/replication/repair/scheduler.go", "slow = held.Complement()", ""},
		}},
		{"a stalled cell ignores the awaited members", byStall, []edit{{"protocol/replication/repair/stall.go", "awaited != s.describeAwaited(awaited.position)", "false"}}},
	})
}
