package mutation

func init() {
	byHistory := detectByTest("voting", "TestDroppedFormerHoldersLeaveNoHistory")
	registerMutations("voting", []mutation{
		{"overflow is never reached", detectByTest("sim", "TestFullMemberBoundsItsFormerHolders"), []edit{{"replication/reconcile.go", "finished.LacksOnlySpace = ", "finished.LacksOnlySpace = false && "}}},
		{"overflow is not reported", byHistory, []edit{{"voting/ledger.go", "report.MarkLostRecord()", ""}}},
		{"overflow is not saved", byHistory, []edit{{"voting/saved.go", ".Subtract(l.overflow.keys)", ".Subtract(nil)"}}},
	})
}
