package mutation

import "github.com/fenwick-commons/fenwick/internal/sim"

func init() {
	registerMutations("catchup", []mutation{
		{"no catch-up", detectByCheck(sim.CheckCatchUp), []edit{
			{"voting/state.go", "return StateCatchingUp", "return StateComplete"},
		}},
		{"2 sources", detectByTest("sim", "TestCatchUpNeedsThreeCompleteSources/2 sources after a lapse"), []edit{
			{"voting/verdict.go", "case t.peerCount <", "case t.peerCount+1 <"},
		}},
		{"receipts with 3 silent members", detectByTest("sim", "TestCatchUpAmongRestartedMembersNeedsFive/4 members"), []edit{
			{"voting/verdict.go", "t.silentCount <= ", "t.silentCount-1 <= "},
		}},
		{"restart leaves the disk trusted", detectByTest("sim", "TestRestoredSnapshotsDoNotHideStoppedHolders/five just after the write, holders evicted"), []edit{
			{"voting/saved.go", "l.DistrustDisk(record.RangeSet{record.FullRange})", ""},
		}},
		{"leaver counts as having handed everything over", detectByTest("sim", "TestLeaveAfterALossDoesNotHideStoppedHolders"), []edit{
			{"membership/ledger.go", "case known.hasLeft:\n\t\treturn voting.PresenceGone", "case known.hasLeft:\nreturn voting.PresenceResolved"},
		}},
		{"no check for a silent newcomer", detectByTest("sim", "TestSilentNewcomerPreventsAbsentVote"), []edit{
			{"voting/verdict.go", "s.IsNearbyCovered && ", ""},
		}},
		{"evicted newcomer is no former holder", detectByTest("sim", "TestSilentNewcomerPreventsAbsentVote"), []edit{
			{"membership/ledger.go", "s.addFormerHolder(ledger, getTenure(member), departure.keys)", ""},
		}},
		{"displaced member is no former holder", detectByTest("sim", "TestDisplacedMemberIsReportedAcrossARestart"), []edit{
			{"membership/ledger.go", "s.addFormerHolder(ledger, exit.Tenure, exit.Keys)", "_ = exit"},
		}},
		{"source with an unknown unfetchable key counts", detectByTest("sim", "TestSourcesWithAnUnfetchableKeyDoNotCompleteACell"), []edit{
			{"replication/reconcile.go", "source.Report.MarkLostRecord()", ""},
		}},
		{"source in another view counts", detectByTest("sim", "TestSourcesCountOnlyInTheSameView"), []edit{
			{"replication/reconcile.go", " && answer.Agrees {", " {"},
		}},
		{"source that lists less than its summary counts", detectByTest("sim", "TestMissedRecordIsNotVotedAbsent/list is shorter than the summary"), []edit{
			{"replication/difference.go", "search.comparedCount < remote.Count", "false"},
		}},
		{"source counts after a failed fetch", detectByTest("sim", "TestMissedRecordIsNotVotedAbsent/fetch fails"), []edit{
			{"replication/difference.go", "isListed && isFetched &&", "isListed && (isFetched || true) &&"},
		}},
		{"full disk completes a cell", detectByTest("sim", "TestMissedRecordIsNotVotedAbsent/disk is full"), []edit{
			{"replication/reconcile.go", "finished.Outcome = voting.OutcomeIncomplete", ""},
		}},
		{"summary agrees with any view", detectByTest("sim", "TestSourcesCountOnlyInTheSameView"), []edit{
			{"replication/summary.go", "answer.Agrees = isSameGroup", "answer.Agrees = (isSameGroup || true)"},
		}},
		{"summary agrees before the first lease", detectByTest("sim", "TestSummaryReportsSourceState/no first lease"), []edit{
			{"replication/summary.go", "standing.LeasedAt != 0", "true"},
		}},
		// The simulator switches tasks only at blocking calls, so the wait stands for a preemption between the two reads.
		{"summary reads the index before the view", detectByTest("sim", "TestSummaryInNewViewIncludesOldReceipts"), []edit{
			{"replication/summary.go", "answer.Parts = s.summarizeParts(query)", "answer.Parts = parts"},
			{"replication/summary.go", "standing, report := s.buildReport", "parts := s.summarizeParts(query)\ns.Runtime.NewSignal().Wait(1e9)\nstanding, report := s.buildReport"},
		}},
		{"regained range stays complete", detectByTest("sim", "TestRegainedRangeIsReconciledAgain"), []edit{
			{"voting/ledger.go", "l.applyEvent(previous.Subtract(responsibility), EventExit)", ""},
		}},
		{"comparison outlasts the loss of its range", detectByTest("sim", "TestInterruptedReconciliationIsDiscarded/range is lost"), []edit{
			{"voting/span.go", "event == EventEnter || ", ""},
		}},
		{"comparison outlasts a lapse of the lease", detectByTest("sim", "TestInterruptedReconciliationIsDiscarded/lease lapses"), []edit{
			{"voting/span.go", " || event == EventInterrupt", ""},
		}},
		{"source without a lease is trusted", detectByTest("sim", "TestSummaryReportsSourceState/expired lease"), []edit{
			{"voting/ledger.go", "case !hasLease || ", "case "},
		}},
		{"member that outlives an eviction is trusted", detectByTest("sim", "TestSummaryReportsSourceState/signed eviction"), []edit{
			{"membership/lease.go", "s.changeLedger(s.addUnknownSuccessors)", ""},
		}},
	})
}
