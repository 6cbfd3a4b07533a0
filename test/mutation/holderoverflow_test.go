package mutation

func init() {
	byHistory := detectByTest("voting", "TestDroppedFormerHoldersLeaveNoHistory")
	registerMutations("voting", []mutation{
		{"overflow is never reached", detectByTest("voting", "TestOnlyAFullNodeDropsExcessFormerHolders"), []edit{{"voting/overflow.go", "case finished.LacksOnlySpace && ", "case false && "}}},
		{"lack of space is not reported", detectByTest("sim", "TestFullNewcomersPassFormerHoldersOn/no holder stays"), []edit{{"replication/reconcile.go", "finished.LacksOnlySpace = ", "finished.LacksOnlySpace = false && "}}},
		{"shortened report is not suspect", detectByTest("sim", "TestGroupResolvesMoreFormerHoldersThanAReportHolds"), []edit{{"voting/overflow.go", "r.MarkLostRecord()", ""}}},
		{"overflow is not reported", byHistory, []edit{{"voting/ledger.go", "report.MarkLostRecord()", ""}}},
		{"overflow is not saved", byHistory, []edit{{"voting/saved.go", ".Subtract(l.overflow.keys)", ".Subtract(nil)"}}},
	})
}
