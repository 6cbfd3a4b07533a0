package mutation

func init() {
	registerMutations("hole punch", []mutation{
		{"no backoff", detectByTest("peer/p2p", "TestFailedHolePunchBacksOff"), []edit{
			{"peer/p2p/holepunch.go", "index = min(index+1, len(delays)-1)", "index = 0"},
		}},
	})
}
