package mutation

func init() {
	registerMutations("repairspace", []mutation{
		{"a completion fetches refused uploads", detectByTest("sim", "TestCompletionLeavesRefusedUploadsOut"), []edit{
			{"replication/refused.go", "result.answer == nil || c.isCopy {", "result.answer == nil || c.isCopy || c.needsVerdict() {"},
		}},
		{"a silent member delays the postponed ones", detectByTest("sim", "TestCompletionLeavesRefusedUploadsOut"), []edit{
			{"replication/reconcile.go", "isCoverDue := mayPostpone != nil &&", "isCoverDue := false &&"},
		}},
		{"an unreplaced copy counts in the report", detectByTest("sim", "TestDamagedCopyWithoutSpaceIsNoLiveCopy"), []edit{
			{"node/operator.go", ".Subtract(n.replication.ListUnreplacedCells())", ""},
		}},
		{"an unreplaced copy counts in a summary", detectByTest("sim", "TestDamagedCopyWithoutSpaceIsNoLiveCopy"), []edit{
			{"replication/summary.go", " || s.replacements.hasUnreplacedCopy(query.Range)", ""},
		}},
		{"the periodic check asks one member", detectByTest("sim", "TestOneMemberCannotBreakThePeriodicCheck"), []edit{
			{"replication/periodic.go", "const checkedFollowerCount = 2", "const checkedFollowerCount = 1"},
		}},
		{"a hand-over ends beside unreadable data", detectByTest("sim", "TestHandOverWaitsForUnreadableData"), []edit{
			{"replication/handover.go", "hadUnreadableData := s.Store.HasUnreadableData()", "hadUnreadableData := false"},
		}},
		{"a reservation is never renewed", detectByTest("transport/p2p", "TestReservationIsRenewedUntilTheRelayRefuses"), []edit{
			{"transport/p2p/reservation.go", "readClock() + interval;", "readClock() + 1000*interval;"},
		}},
	})
}
