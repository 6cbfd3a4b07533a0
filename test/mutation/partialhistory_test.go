package mutation

func init() {
	registerMutations("voting", []mutation{
		{"own history splits no cell", detectByTest("protocol/replication", "TestOwnHistorySplitsACellDuringTheCatchUp"), []edit{{"protocol/replication/reconcile.go", "parts := voting.SplitByHistory(&c.ownReport, c.cell.Range)", "var parts []record.Range"}}},
		{"no history splits a cell after leaves", detectByTest("testing/sim", "TestLeavesAfterOldEvictionsRaiseNoAlarm"), []edit{
			{"protocol/replication/reconcile.go", "parts := voting.SplitByHistory(&c.ownReport, c.cell.Range)", "var parts []record.Range"},
			{"protocol/replication/reconcile.go", "parts == nil && index < len(c.answers)", "index < 0"},
		}},
		{"copies of a join split no cell", detectByTest("protocol/replication", "TestCopiesOfAJoinSplitACellDuringTheCatchUp"), []edit{{"protocol/replication/reconcile.go", "c.standing.Ledger.SplitByCopies(c.cell.Range)", "nil"}}},
		{"history of a source splits no cell", detectByTest("protocol/replication", "TestHistoryOfASourceSplitsACellAfterTheCatchUp"), []edit{{"protocol/replication/reconcile.go", "parts == nil && index < len(c.answers)", "index < 0"}}},
	})
}
