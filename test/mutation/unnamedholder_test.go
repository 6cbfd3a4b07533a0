package mutation

func init() {
	byOlderStore := detectByTest("sim", "TestOlderStoreAccountsForNoEviction")
	registerMutations("unnamed holder", []mutation{
		{"unreadable data of an unnamed source is ignored", detectByTest("sim", "TestUnreadableDataOfAnUnnamedHolderHidesNoRecord"), []edit{{"voting/verdict.go", "verdict.Unreadable = s.listUnreadableSources()", ""}}},
		{"2 liars dismiss unreadable data", detectByTest("voting", "TestUnreadableDataOfAnUnnamedSource"), []edit{{"voting/unreadable.go", "s.hasCredibleHistory() && ", ""}}},
		{"ledger ignores the generation", byOlderStore, []edit{{"replication/reconcile.go", "finished.StoreGeneration = s.Store.GetGeneration()", ""}}},
		{"older store catches up with the ledger", detectByTest("store", "TestOlderStoreIsALossUntilAcknowledged"), []edit{{"store/generation.go", "| uint64(s.openID)", "| uint64(uint32(max(s.options.MinGeneration, 1)))"}}},
		{"open error is a lost tail", detectByTest("store", "TestLastBlockIsFreedAfterATransientOpenError"), []edit{{"store/reclaim.go", "return extentSet{tail}, err", "return extentSet{tail}, nil"}}},
	})
}
