package mutation

func init() {
	registerMutations("hole punch", []mutation{
		{"no backoff", detectByTest("transport/p2p", "TestFailedHolePunchBacksOff"), []edit{
			{"transport/p2p/holepunch.go", "index = min(index+1, len(delays)-1)", "index = 0"},
		}},
	})
}
