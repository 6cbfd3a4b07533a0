package mutation

func init() {
	const handOverTest = "TestHandOverWaitsForLostAndRestoredFiles/"
	registerMutations("exit", []mutation{
		{"a hand-over ends beside a missing file", detectByTest("sim", handOverTest+"missing"), []edit{
			{"replication/handover.go", "len(missing) > 0 {", "len(missing) < 0 {"},
		}},
		{"a hand-over ignores a restored file", detectByTest("sim", handOverTest+"put back after the hand-over"), []edit{
			{"replication/handover.go", "s.Store.CheckRestoredData()", "error(nil)"},
		}},
		{"a kept segment is not scanned", detectByTest("sim", "TestLeaverWithAnIrreparableCopyWaitsForRestoredRecords"), []edit{
			{"store/salvage.go", "range readable {", "range readable[:0] {"},
		}},
		{"a leaving disk needs no lease", detectByTest("sim", "TestLeaveIsRefusedForALeavingDiskWithoutALease"), []edit{
			{"node/leave.go", "case identity.StateDeparted:", "case identity.StateLeaving, identity.StateDeparted:"},
		}},
		{"a canceled leave keeps its alarm", detectByTest("sim", "TestRestoredFileAlarmClearsAfterACanceledLeave"), []edit{
			{"node/leave.go", "n.store.HasRestoredData() && ", "false && "},
		}},
	})
}
