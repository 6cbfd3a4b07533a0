package mutation

func init() {
	registerMutations("voting", []mutation{
		{"own history splits no cell", detectByTest("replication", "TestOwnHistorySplitsACellDuringTheCatchUp"), []edit{{"replication/reconcile.go", "parts := c.ownReport.SplitByHistory(c.cell.Range)", "var parts []record.Range"}}},
		{"no history splits a cell after leaves", detectByTest("sim", "TestLeavesAfterOldEvictionsRaiseNoAlarm"), []edit{
			{"replication/reconcile.go", "parts := c.ownReport.SplitByHistory(c.cell.Range)", "var parts []record.Range"},
			{"replication/reconcile.go", "parts == nil && index < len(c.answers)", "index < 0"},
		}},
		{"copies of a join split no cell", detectByTest("replication", "TestCopiesOfAJoinSplitACellDuringTheCatchUp"), []edit{{"replication/reconcile.go", "c.standing.Ledger.SplitByCopies(c.cell.Range)", "nil"}}},
		{"history of a source splits no cell", detectByTest("replication", "TestHistoryOfASourceSplitsACellAfterTheCatchUp"), []edit{{"replication/reconcile.go", "parts == nil && index < len(c.answers)", "index < 0"}}},
	})
}
