package mutation

func init() {
	registerMutations("surplus", []mutation{
		{"an inventory ends at the sixth reply", detectByTest("prune", "TestInventoryWaitsForTheSixthHolder"), []edit{
			{"prune/survey.go", "if target.needsLastReply(query) {", "if false {"},
		}},
		{"a deferred member reports that it is fetching", detectByTest("sim", "TestDeferredMemberAcceptsPushesAtOnce"), []edit{
			{"prune/prover.go", "!state.IsDeferred() ||", "true ||"},
		}},
		{"a repair outlives its cell", detectByTest("sim", "TestRepairEndsWithItsCell"), []edit{
			{"replication/fetch.go", "f.isAbandoned.Store(true)", ""},
		}},
		{"a batch of a lost cell is stored", detectByTest("sim", "TestBatchOfALostCellIsNotStored"), []edit{
			{"replication/intake.go", "!i.isRetained()", "false"},
		}},
		{"an abandoned repair completes its cell", detectByTest("sim", "TestAbandonedRepairCompletesNoKey"), []edit{
			{"replication/reconcile.go", " || c.fetcher.isAbandoned.Load()", ""},
		}},
		{"a full returner stays joining", detectByTest("sim", "TestFullMemberReturnsFromAnEviction"), []edit{
			{"replication/join.go", "!j.mayJoinFull()", "true"},
		}},
		{"a newcomer without space displaces holders", detectByTest("sim", "TestNewcomerWithoutSpaceDisplacesNoHolder"), []edit{
			{"replication/join.go", "!j.mayJoinFull()", "false"},
		}},
		{"a failed disk starts audits", detectByTest("sim", "TestFailedDiskDeletesNothing"), []edit{
			{"prune/scheduler.go", "s.service.Store.GetFailure() != nil", "false"},
			{"prune/commit.go", "s.Store.GetFailure() != nil", "false"},
		}},
		{"a failed disk commits an audit", detectByTest("prune", "TestSelectDeletions"), []edit{
			{"prune/commit.go", "c.isDiskFailed ||", ""},
		}},
	})
}
