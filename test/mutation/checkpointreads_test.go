package mutation

func init() {
	const service, appends = "protocol/checkpoint/service.go", "storage/checkpointlog/append.go"
	byTransientErrors := detectByTest("testing/sim", "TestTransientReadErrorsKeepCheckpoints")
	byLastingErrors := detectByTest("testing/sim", "TestLastingReadErrorsDoNotPreventCheckpoints")
	byCompaction := detectByTest("storage/checkpointlog", "TestCompactionWaitsForAnUnreadableList")
	registerMutations("checkpointreads", []mutation{
		{"a failed load is not repeated", byTransientErrors, []edit{{service, "< s.Network.Scale(loadTimeout)", "< 0"}}},
		{"a failed load is repeated for ever", byLastingErrors, []edit{{service, "< s.Network.Scale(loadTimeout)", ">= 0"}}},
		{"an append overwrites unread checkpoints", byLastingErrors, []edit{{"protocol/checkpoint/creator.go", " || !c.isLoaded", ""}}},
		{"a compaction drops an unread list", byCompaction, []edit{{appends, "maxDeferredGrowth = 4", "maxDeferredGrowth = 1"}}},
		{"a compaction waits for ever", byCompaction, []edit{{appends, " && l.end <= maxDeferredGrowth*maxBytes", ""}}},
	})
}
