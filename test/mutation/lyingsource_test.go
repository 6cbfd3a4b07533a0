package mutation

func init() {
	registerMutations("lying source", []mutation{
		{"2 liars account for an eviction", detectByTest("rules/voting", "TestTwoSourcesWithAHistoryAccountForNoEviction"), []edit{
			{"rules/voting/forgotten.go", "count >= quorum.Intersecting", "count >= quorum.MaxMissing"},
		}},
	})
}
