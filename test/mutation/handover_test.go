package mutation

func init() {
	registerMutations("handover", []mutation{
		{"failed transfer is not retried", detectByTest("testing/sim", "TestLeaverHandsOverItsLog/after an outage"), []edit{
			{"server/logkeeper/handover.go", "if result.shouldRetry(mayRetry) {", "if false {"},
		}},
		{"departure without a manifest", detectByTest("testing/sim", "TestLeaverHandsOverItsLog/after refusals"), []edit{
			{"server/logkeeper/handover.go", "isFinished || announced.copyCount > 0", "announced.copyCount >= 0"},
		}},
		{"partial copy passes", detectByTest("cli/logaudit", "TestFetchAllReportsPartialCopyOfLeaversLog"), []edit{
			{"cli/logaudit/assembledlog.go", "missingErr == nil && !isFound[file] &&", "false && !isFound[file] &&"},
		}},
		{"one sender fills the allowance", detectByTest("server/logkeeper", "TestOneSenderLeavesSpaceForOthers"), []edit{
			{"server/logkeeper/allowance.go", " - shareBytes/freeShareDivisor", ""},
		}},
	})
}
