package mutation

func init() {
	registerMutations("truncated search", []mutation{
		{"a search is never truncated", detectByTest("testing/sim", "TestTruncatedSearchCompletesNoCell"), []edit{
			{"protocol/membership/memberview/distant.go", "radius == maxRadius && !isLimited", "isLimited && false"},
		}},
	})
}
