package mutation

func init() {
	registerMutations("repairspace", []mutation{
		{"a completion fetches refused uploads", detectByTest("testing/sim", "TestCompletionLeavesRefusedUploadsOut"), []edit{
			{"protocol/replication/comparison/refused.go", "result.answer == nil || c.isCopy {", "result.answer == nil || c.isCopy || c.needsVerdict() {"},
		}},
		{"a silent member delays the postponed ones", detectByTest("testing/sim", "TestCompletionLeavesRefusedUploadsOut"), []edit{
			{"protocol/replication/comparison/reconcile.go", "isCoverDue := mayPostpone != nil &&", "isCoverDue := false &&"},
		}},
		{"an unreplaced copy counts in the report", detectByTest("testing/sim", "TestDamagedCopyWithoutSpaceIsNoLiveCopy"), []edit{
			{"server/node/operator.go", ".Subtract(n.replication.Replacer.ListUnreplacedCells())", ""},
		}},
		{"an unreplaced copy counts in a summary", detectByTest("testing/sim", "TestDamagedCopyWithoutSpaceIsNoLiveCopy"), []edit{
			{"protocol/replication/comparison/summary.go", " || s.Replacer.HasUnreplacedCopy(query.Range)", ""},
		}},
		{"a difference is reported to nobody", detectByTest("testing/sim", "TestDifferenceIsReportedOnlyToTheMemberThatDiffers"), []edit{
			{"protocol/replication/comparison/differencereport.go", "if !isEqual {", "if !isEqual && false {"},
		}},
		{"the periodic check asks one member", detectByTest("testing/sim", "TestOneMemberCannotBreakThePeriodicCheck"), []edit{
			{"protocol/replication/comparison/agreement.go", "const checkedFollowerCount = 2", "const checkedFollowerCount = 1"},
		}},
		{"a hand-over ends beside unreadable data", detectByTest("testing/sim", "TestHandOverWaitsForUnreadableData"), []edit{
			{"protocol/replication/handover/handover.go", "hadUnreadableData := s.Store.HasUnreadableData()", "hadUnreadableData := false"},
		}},
		{"a reservation is never renewed", detectByTest("peer/p2p", "TestReservationIsRenewedUntilTheRelayRefuses"), []edit{
			{"peer/p2p/reservation.go", "readClock() + interval;", "readClock() + 1000*interval;"},
		}},
	})
}
