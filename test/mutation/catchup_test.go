package mutation

import "github.com/fenwick-commons/fenwick/internal/testing/sim"

func init() {
	registerMutations("catchup", []mutation{
		{"no catch-up", detectByCheck(sim.CheckCatchUp), []edit{
			{"rules/voting/state.go", "return StateCatchingUp", "return StateComplete"},
		}},
		{"2 sources", detectByTest("testing/sim", "TestCatchUpNeedsThreeCompleteSources/2 sources after a lapse"), []edit{
			{"rules/voting/verdict.go", "case t.peerCount <", "case t.peerCount+1 <"},
		}},
		{"receipts with 3 silent members", detectByTest("testing/sim", "TestCatchUpAmongRestartedMembersNeedsFive/4 members"), []edit{
			{"rules/voting/verdict.go", "t.silentCount <= ", "t.silentCount-1 <= "},
		}},
		{"restart leaves the disk trusted", detectByTest("testing/sim", "TestRestoredSnapshotsDoNotHideStoppedHolders/five just after the write, holders evicted"), []edit{
			{"rules/voting/saved.go", "l.DistrustDisk(record.RangeSet{record.FullRange})", ""},
		}},
		{"leaver counts as having handed everything over", detectByTest("testing/sim", "TestLeaveAfterALossDoesNotHideStoppedHolders"), []edit{
			{"rules/voting/verdict.go", "case presence == PresenceGone:\n\t\t\tverdict.Gone, faulty = append(verdict.Gone, tenure), append(faulty, faultyHolder{tenure.Position, holder.Keys})", "case presence == PresenceGone:"},
		}},
		{"no check for a silent newcomer", detectByTest("testing/sim", "TestSilentNewcomerPreventsAbsentVote"), []edit{
			{"rules/voting/verdict.go", "s.IsNearbyCovered && ", ""},
		}},
		{"evicted newcomer is no former holder", detectByTest("protocol/membership", "TestEvictedNewcomerIsNotCoverableBeforeAComparison"), []edit{
			{"protocol/membership/ledger.go", "u.addFormerHolder(ledger, membertable.GetTenure(member), departure.Keys)", ""},
		}},
		{"displaced member is no former holder", detectByTest("testing/sim", "TestDisplacedMemberIsReportedAcrossARestart"), []edit{
			{"protocol/membership/ledger.go", "u.addFormerHolder(ledger, exit.Tenure, exit.Keys)", "_ = exit"},
		}},
		{"source with an unknown unfetchable key counts", detectByTest("testing/sim", "TestSourcesWithAnUnfetchableKeyDoNotCompleteACell"), []edit{
			{"protocol/replication/comparison/reconcile.go", "source.Report.MarkLostRecord()", ""},
		}},
		{"source in another view counts", detectByTest("testing/sim", "TestSourcesCountOnlyInTheSameView"), []edit{
			{"protocol/replication/comparison/reconcile.go", " && answer.Agrees\n}", "\n}"},
		}},
		{"source that lists less than its summary counts", detectByTest("testing/sim", "TestMissedRecordIsNotVotedAbsent/list is shorter than the summary"), []edit{
			{"protocol/replication/comparison/difference.go", "search.comparedCount < remote.Count", "false"},
		}},
		{"source counts after a failed fetch", detectByTest("testing/sim", "TestMissedRecordIsNotVotedAbsent/fetch fails"), []edit{
			{"protocol/replication/comparison/difference.go", "isListed && isFetched &&", "isListed && (isFetched || true) &&"},
		}},
		{"full disk completes a cell", detectByTest("testing/sim", "TestMissedRecordIsNotVotedAbsent/disk is full"), []edit{
			{"protocol/replication/comparison/reconcile.go", "finished.Outcome = voting.OutcomeIncomplete", ""},
		}},
		{"summary agrees with any view", detectByTest("testing/sim", "TestSourcesCountOnlyInTheSameView"), []edit{
			{"protocol/replication/comparison/summary.go", "answer.Agrees = isSameGroup", "answer.Agrees = (isSameGroup || true)"},
		}},
		{"summary agrees before the first lease", detectByTest("testing/sim", "TestSummaryReportsSourceState/no first lease"), []edit{
			{"protocol/replication/comparison/summary.go", "localState.LeasedAt != 0", "true"},
		}},
		// The simulator switches tasks only at blocking calls, so the wait stands for a preemption between the two reads.
		{"summary reads the index before the view", detectByTest("testing/sim", "TestSummaryInNewViewIncludesOldReceipts"), []edit{
			{"protocol/replication/comparison/summary.go", "answer.Parts = s.summarizer.summarizeParts(query)", "answer.Parts = parts"},
			{"protocol/replication/comparison/summary.go", "localState, report := s.buildReport", "parts := s.summarizer.summarizeParts(query)\ns.Runtime.NewSignal().Wait(1e9)\nlocalState, report := s.buildReport"},
		}},
		{"regained range stays complete", detectByTest("testing/sim", "TestRegainedRangeIsReconciledAgain"), []edit{
			{"rules/voting/ledger.go", "l.applyEvent(&l.spans, previous.Subtract(responsibility), EventExit)", ""},
		}},
		{"comparison outlasts the loss of its range", detectByTest("testing/sim", "TestInterruptedReconciliationIsDiscarded/range is lost"), []edit{
			{"rules/voting/span.go", "event == EventEnter || ", ""},
		}},
		{"comparison outlasts a lapse of the lease", detectByTest("testing/sim", "TestInterruptedReconciliationIsDiscarded/lease lapses"), []edit{
			{"rules/voting/span.go", " || event == EventInterrupt", ""},
		}},
		{"source without a lease is trusted", detectByTest("testing/sim", "TestSummaryReportsSourceState/expired lease"), []edit{
			{"rules/voting/ledger.go", "case !hasLease || ", "case "},
		}},
		{"member that outlives an eviction is trusted", detectByTest("testing/sim", "TestSummaryReportsSourceState/signed eviction"), []edit{
			{"protocol/membership/lease.go", "l.publisher.changeLedger(l.addUnknownSuccessors)", ""},
		}},
	})
}
