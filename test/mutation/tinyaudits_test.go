package mutation

func init() {
	const scheduler, window = "protocol/prune/scheduler.go", "protocol/prune/window.go"
	registerMutations("tinyaudits", []mutation{
		{"a tiny cell is surveyed", detectByTest("protocol/prune", "TestTinyAuditCostsOnlyItsChallenges"), []edit{
			{scheduler, "maxUnsteeredBytes   = 2 * seekBytes", "maxUnsteeredBytes   = 0"},
		}},
		{"all audits start at once on slow members", detectByTest("protocol/prune", "TestAuditsOfStarvedMembersDoNotExpire"), []edit{
			{window, "min(maxBytes, w.limitBytes)", "maxBytes"},
		}},
		{"a challenge does not wait for the view", detectByTest("protocol/prune", "TestChallengeWaitsForTheProversView"), []edit{
			{"protocol/prune/prover.go", "s.awaitGroups(challenges)", ""},
		}},
		{"a cell with ready members waits for the retry budget", detectByTest("protocol/prune", "TestTinyCellIsPrunedOnceASixthProverIsReady"), []edit{
			{scheduler, " && !state.wait.isFulfilled()", ""},
		}},
		{"refusals cause an inventory", detectByTest("protocol/prune", "TestTinyCellIsPrunedOnceASixthProverIsReady"), []edit{
			{scheduler, "finished.survey.isSkipped && result.lacksProvers()", "false"},
		}},
		{"silent provers get no ping", detectByTest("protocol/prune", "TestTinyCellIsPrunedOnceASixthProverIsReady"), []edit{
			{"protocol/prune/round.go", "if !r.isUnsteered || target.state", "if true || target.state"},
		}},
		{"a busy prover fails a tiny audit", detectByTest("protocol/prune", "TestBusyProverIsChallengedAgain"), []edit{
			{"protocol/prune/round.go", "delay = 2 * r.margin", "isTransient = false"},
		}},
		{"an awaited prover keeps its outdated table", detectByTest("protocol/prune", "TestAwaitedProverFetchesAMissedChange"), []edit{
			{"protocol/prune/await.go", "s.Membership.SyncTable(sender)", ""},
		}},
		{"false readiness escapes the retry budget", detectByTest("testing/sim", "TestBlockedCellsShareOneRetryRate"), []edit{
			{"protocol/prune/cell.go", "c.wait.isTrusted = false", ""},
		}},
	})
}
