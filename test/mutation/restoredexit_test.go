package mutation

func init() {
	const handOverTest = "TestHandOverWaitsForLostAndRestoredFiles/"
	registerMutations("exit", []mutation{
		{"a hand-over ends beside a missing file", detectByTest("testing/sim", handOverTest+"missing"), []edit{
			{"protocol/replication/handover/handover.go", "len(missing) > 0 {", "len(missing) < 0 {"},
		}},
		{"a hand-over ignores a restored file", detectByTest("testing/sim", handOverTest+"put back after the hand-over"), []edit{
			{"protocol/replication/handover/handover.go", "s.Store.CheckRestoredData()", "error(nil)"},
		}},
		{"a kept segment is not scanned", detectByTest("testing/sim", "TestLeaverWithAnIrreparableCopyWaitsForRestoredRecords"), []edit{
			{"storage/store/recovery/salvage.go", "range readable {", "range readable[:0] {"},
		}},
		{"a leaving disk needs no lease", detectByTest("testing/sim", "TestLeaveIsRefusedForALeavingDiskWithoutALease"), []edit{
			{"server/node/leave.go", "case identity.StateDeparted:", "case identity.StateLeaving, identity.StateDeparted:"},
		}},
		{"a canceled leave keeps its alarm", detectByTest("testing/sim", "TestRestoredFileAlarmClearsAfterACanceledLeave"), []edit{
			{"server/node/leave.go", "n.store.HasRestoredData() && ", "false && "},
		}},
	})
}
