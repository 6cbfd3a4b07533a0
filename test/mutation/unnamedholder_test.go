package mutation

func init() {
	byOlderStore := detectByTest("testing/sim", "TestOlderStoreIsReportedAsALoss")
	registerMutations("unnamed holder", []mutation{
		{"unreadable data of an unnamed source is ignored", detectByTest("rules/voting", "TestUnreadableDataOfAnUnnamedSource"), []edit{{"rules/voting/verdict.go", "verdict.Unreadable = s.listUnreadableSources()", ""}}},
		{"2 liars dismiss unreadable data", detectByTest("rules/voting", "TestUnreadableDataOfAnUnnamedSource"), []edit{{"rules/voting/unreadable.go", "s.hasCredibleHistory() && ", ""}}},
		{"ledger ignores the generation", byOlderStore, []edit{{"protocol/replication/comparison/reconcile.go", "finished.StoreGeneration = s.Store.GetGeneration()", ""}}},
		{"older store catches up with the ledger", detectByTest("storage/store", "TestOlderStoreIsALossUntilAcknowledged"), []edit{{"storage/store/catalog/generation.go", "| uint64(c.openID)", "| uint64(uint32(max(c.options.MinGeneration, 1)))"}}},
		{"open error is a lost tail", detectByTest("storage/store", "TestLastBlockIsFreedAfterATransientOpenError"), []edit{{"storage/store/compaction/reclaim.go", "return segment.ExtentSet{tail}, err", "return segment.ExtentSet{tail}, nil"}}},
	})
}
