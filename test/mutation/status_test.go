package mutation

func init() {
	registerMutations("status", []mutation{
		{"a stalled activity has a rate", detectByTest("health", "TestStalledActivityHasNoRate"), []edit{
			{"health/meter.go", "!m.isStalled(current, secondsLeft)", "true"},
		}},
		{"a cut-off node counts none of its copies", detectByTest("sim", "TestNodeThatRestartsCutOffCountsItsOwnCopies/intact disk"), []edit{
			{"node/operator.go", "if !snapshot.HasLease {", "if false {"},
		}},
		{"the blocked cells are truncated", detectByTest("prune", "TestStatusListsEveryBlockedCell"), []edit{
			{"prune/scheduler.go", "s.service.blockedCells = blocked", "s.service.blockedCells = blocked[:min(len(blocked), 64)]"},
		}},
	})
}
