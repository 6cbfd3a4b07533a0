package mutation

func init() {
	registerMutations("fetchlimit", []mutation{
		{"an export's reads have no limit", detectByTest("cli/archive", "TestConcurrentReadsFollowTheRateOfTheLink"), []edit{
			{"cli/archive/fetchlimit.go", "return l.minLimit + int(l.recentChunkCount)", "return math.MaxInt"},
		}},
	})
}
