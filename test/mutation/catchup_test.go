package mutation

import "github.com/fenwick-commons/fenwick/internal/sim"

func init() {
	registerMutations("catchup", []mutation{
		{"no catch-up", detectByCheck(sim.CheckCatchUp), []edit{
			{"membership/standing.go", "= true, nil, nil", "= false, standing.Responsibility, standing.Responsibility"},
		}},
		{"2 complete sources", detectByTest("sim", "TestCatchUpNeedsThreeCompleteSources/2 sources"), []edit{
			{"replication/reconcile.go", "return t.completeCount >= ", "return t.completeCount+1 >= "},
		}},
		{"4 restarted sources", detectByTest("sim", "TestCatchUpAmongRestartedMembersNeedsFive/4 members"), []edit{
			{"replication/reconcile.go", "t.establishedCount >= ", "t.establishedCount+1 >= "},
		}},
		{"restarted sources complete a cell while a member is silent", detectByTest("sim", "TestCatchUpAmongRestartedMembersNeedsFive/5 members"), []edit{
			{"replication/reconcile.go", "case sync.tally.isRollbackPossible():", "case false:"},
		}},
		{"no check for a silent newcomer", detectByTest("sim", "TestSilentNewcomerPreventsAbsentVote/4 silent"), []edit{
			{"replication/reconcile.go", "isSplitPossible := hasQuorum &&", "isSplitPossible := false &&"},
		}},
		{"source in another view counts", detectByTest("sim", "TestSourcesCountOnlyInTheSameView"), []edit{
			{"replication/reconcile.go", " && reply.Agrees {", " {"},
		}},
		{"source that lists less than its summary counts", detectByTest("sim", "TestMissedRecordIsNotVotedAbsent/list is shorter than the summary"), []edit{
			{"replication/reconcile.go", "c.comparedCount < summary.Count", "false"},
		}},
		{"source counts after a failed fetch", detectByTest("sim", "TestMissedRecordIsNotVotedAbsent/fetch fails"), []edit{
			{"replication/reconcile.go", "isListed && isFetched &&", "isListed && (isFetched || true) &&"},
		}},
		{"full disk completes a cell", detectByTest("sim", "TestMissedRecordIsNotVotedAbsent/disk is full"), []edit{
			{"replication/reconcile.go", "return syncFull", "return syncComplete"},
		}},
		{"summary agrees with any view", detectByTest("sim", "TestSourcesCountOnlyInTheSameView"), []edit{
			{"replication/summary.go", "reply.Agrees = isSameGroup", "reply.Agrees = (isSameGroup || true)"},
		}},
		{"summary agrees before the first lease", detectByTest("sim", "TestSummaryReportsSourceState/no first lease"), []edit{
			{"replication/summary.go", "standing.LeasedAt != 0", "true"},
		}},
		// The simulator switches tasks only at blocking calls, so the wait stands for a preemption between the two reads.
		{"summary reads the index before the view", detectByTest("sim", "TestSummaryInNewViewIncludesOldReceipts"), []edit{
			{"replication/summary.go", "standing := s.Membership.GetStanding()", "parts := s.summarize(request.Range, request.PartCount)\ns.Runtime.NewSignal().Wait(1e9)\nstanding := s.Membership.GetStanding()"},
			{"replication/summary.go", "reply.Parts = s.summarize(request.Range, request.PartCount)", "reply.Parts = parts"},
		}},
		{"regained range stays complete", detectByTest("sim", "TestRegainedRangeIsReconciledAgain"), []edit{
			{"membership/standing.go", "&standing.Reconciled, &standing.Complete, ", "&standing.Reconciled, "},
		}},
		{"reconciliation outlasts the loss of its range", detectByTest("sim", "TestInterruptedReconciliationIsDiscarded/range is lost"), []edit{
			{"membership/standing.go", "reconciliation.valid = reconciliation.valid.Intersect(standing.Responsibility)", "_ = reconciliation"},
		}},
		{"reconciliation outlasts a lapse of the lease", detectByTest("sim", "TestInterruptedReconciliationIsDiscarded/lease lapses"), []edit{
			{"membership/standing.go", "reconciliation.valid = nil", "_ = reconciliation"},
		}},
		{"restored disk counts as previously complete", detectByTest("sim", "TestSummaryReportsSourceState/restored snapshot"), []edit{
			{"membership/progress.go", "rememberedMark <= s.progressMark", "true"},
		}},
		{"member that outlives an eviction counts as previously complete", detectByTest("sim", "TestSummaryReportsSourceState/signed eviction"), []edit{
			{"membership/lease.go", "standing.Established = standing.Complete", ""},
		}},
	})
}
