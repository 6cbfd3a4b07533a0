package mutation

func init() {
	registerMutations("unfetchable", []mutation{
		{"a lister that cannot supply a key is intact", detectByTest("testing/sim", "TestDamagedCopyDoesNotVouchForEvictedHolders"), []edit{
			{"protocol/replication/comparison/difference.go", "c.fetcher.unfetched[earlierCount:]", "c.fetcher.unfetched[earlierCount:earlierCount]"},
		}},
	})
}
