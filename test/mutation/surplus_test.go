package mutation

func init() {
	registerMutations("surplus", []mutation{
		{"an inventory ends at the sixth reply", detectByTest("protocol/prune", "TestInventoryWaitsForTheSixthHolder"), []edit{
			{"protocol/prune/survey.go", "if target.needsLastReply(query) {", "if false {"},
		}},
		{"a deferred member reports that it is fetching", detectByTest("testing/sim", "TestDeferredMemberAcceptsPushesAtOnce"), []edit{
			{"protocol/prune/prover.go", "!state.IsDeferred() ||", "true ||"},
		}},
		{"a repair outlives its cell", detectByTest("testing/sim", "TestRepairEndsWithItsCell"), []edit{
			{"protocol/replication/comparison/fetch.go", "f.isAbandoned.Store(true)", ""},
		}},
		{"a batch of a lost cell is stored", detectByTest("testing/sim", "TestBatchOfALostCellIsNotStored"), []edit{
			{"protocol/replication/intake/intake.go", "!i.isRetained()", "false"},
		}},
		{"an abandoned repair completes its cell", detectByTest("testing/sim", "TestAbandonedRepairCompletesNoKey"), []edit{
			{"protocol/replication/comparison/reconcile.go", " || c.fetcher.isAbandoned.Load()", ""},
		}},
		{"a full returner stays joining", detectByTest("testing/sim", "TestFullMemberReturnsFromAnEviction"), []edit{
			{"protocol/replication/join/join.go", "!j.mayJoinFull()", "true"},
		}},
		{"a newcomer without space displaces holders", detectByTest("testing/sim", "TestNewcomerWithoutSpaceDisplacesNoHolder"), []edit{
			{"protocol/replication/join/join.go", "!j.mayJoinFull()", "false"},
		}},
		{"a cell sleeps for the estimate of a long queue", detectByTest("protocol/prune", "TestSurveyIsRepeatedOnceLongQueuesHaveEmptied"), []edit{
			{"protocol/prune/survey.go", "return latest.getDelay() <= maxDelay", "return false"},
		}},
		{"a failed disk starts audits", detectByTest("testing/sim", "TestFailedDiskDeletesNothing"), []edit{
			{"protocol/prune/scheduler.go", "s.service.Store.GetFailure() != nil", "false"},
			{"protocol/prune/commit.go", "s.Store.GetFailure() != nil", "false"},
		}},
		{"a failed disk commits an audit", detectByTest("protocol/prune", "TestSelectDeletions"), []edit{
			{"protocol/prune/commit.go", "c.isDiskFailed ||", ""},
		}},
	})
}
