package mutation

func init() {
	registerMutations("fetchlimit", []mutation{
		{"an export's reads have no limit", detectByTest("cli/archive", "TestConcurrentReadsFollowTheRateOfTheLink"), []edit{
			{"cli/archive/fetchlimit.go", "return minFetchLimit + int(l.recentChunkCount)", "return math.MaxInt"},
		}},
	})
}
