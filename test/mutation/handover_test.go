package mutation

func init() {
	registerMutations("handover", []mutation{
		{"failed transfer is not retried", detectByTest("sim", "TestLeaverHandsOverItsLog/after an outage"), []edit{
			{"logkeeper/handover.go", "if result.shouldRetry(mayRetry) {", "if false {"},
		}},
		{"departure without a manifest", detectByTest("sim", "TestLeaverHandsOverItsLog/after refusals"), []edit{
			{"logkeeper/handover.go", "isFinished || announced.copyCount > 0", "announced.copyCount >= 0"},
		}},
		{"partial copy passes", detectByTest("prunelog", "TestFetchAllReportsPartialCopyOfLeaversLog"), []edit{
			{"prunelog/networklog.go", "missingErr == nil && !isFound[file] &&", "false && !isFound[file] &&"},
		}},
		{"one sender fills the allowance", detectByTest("logkeeper", "TestOneSenderLeavesSpaceForOthers"), []edit{
			{"logkeeper/allowance.go", " - shareBytes/freeShareDivisor", ""},
		}},
	})
}
