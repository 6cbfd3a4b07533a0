package mutation

func init() {
	registerMutations("status", []mutation{
		{"a stalled activity has a rate", detectByTest("server/health", "TestStalledActivityHasNoRate"), []edit{
			{"server/health/meter.go", "!m.isStalled(current, secondsLeft)", "true"},
		}},
		{"an intact store counts as no copy", detectByTest("testing/sim", "TestIntactStoresAreCopiesWithoutTheirMemberTables"), []edit{
			{"server/node/operator.go", "if n.isRefilling.Load() {", "if true {"},
		}},
		{"an emptied member counts as a copy", detectByTest("testing/sim", "TestEmptiedMembersAreNoCopiesOfWhatStoppedMembersHave"), []edit{
			{"server/node/operator.go", "Held.Subtract(incomplete.Subtract(", "Held.Subtract(incomplete[:0].Subtract("},
		}},
		{"a cut-off node counts none of its copies", detectByTest("testing/sim", "TestNodeThatRestartsCutOffCountsItsOwnCopies/intact disk"), []edit{
			{"server/node/operator.go", "if !snapshot.HasLease {", "if false {"},
		}},
		{"the blocked cells are truncated", detectByTest("protocol/prune", "TestStatusListsEveryBlockedCell"), []edit{
			{"protocol/prune/scheduler.go", "s.service.blockedCells = blocked", "s.service.blockedCells = blocked[:min(len(blocked), 64)]"},
		}},
	})
}
