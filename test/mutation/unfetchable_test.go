package mutation

func init() {
	registerMutations("unfetchable", []mutation{
		{"a lister that cannot supply a key is intact", detectByTest("sim", "TestDamagedCopyDoesNotVouchForEvictedHolders"), []edit{
			{"replication/difference.go", "c.fetcher.unfetched[earlierCount:]", "c.fetcher.unfetched[earlierCount:earlierCount]"},
		}},
	})
}
