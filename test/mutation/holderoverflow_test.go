package mutation

func init() {
	byHistory := detectByTest("rules/voting", "TestDroppedFormerHoldersLeaveNoHistory")
	registerMutations("voting", []mutation{
		{"overflow is never reached", detectByTest("rules/voting", "TestOnlyAFullNodeDropsExcessFormerHolders"), []edit{{"rules/voting/overflow.go", "case finished.LacksOnlySpace && ", "case false && "}}},
		{"lack of space is not reported", detectByTest("testing/sim", "TestFullNewcomersPassFormerHoldersOn/no holder stays"), []edit{{"protocol/replication/comparison/reconcile.go", "finished.LacksOnlySpace = ", "finished.LacksOnlySpace = false && "}}},
		{"shortened report is not suspect", detectByTest("testing/sim", "TestGroupResolvesMoreFormerHoldersThanAReportHolds"), []edit{{"rules/voting/overflow.go", "r.MarkLostRecord()", ""}}},
		{"overflow is not reported", byHistory, []edit{{"rules/voting/ledger.go", "report.MarkLostRecord()", ""}}},
		{"overflow is not saved", byHistory, []edit{{"rules/voting/saved.go", ".Subtract(l.overflow.keys)", ".Subtract(nil)"}}},
	})
}
