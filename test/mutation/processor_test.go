package mutation

func init() {
	registerMutations("processor", []mutation{
		{"a long scheduling delay limits nothing", detectByTest("platform/qos", "TestStepsFollowTheSchedulingDelay"), []edit{
			{"platform/qos/processor.go", "case delay > maxSchedulingDelay:", "case delay > time.Hour:"},
		}},
		{"a slow job pays only for its bytes", detectByTest("platform/qos", "TestBackgroundWorkYieldsAScarceProcessor"), []edit{
			{"platform/qos/governor.go", "work()\n\tmeter.chargeBytes(0, 0)", "work()\n\t_ = meter"},
		}},
		{"urgent steps wait behind others", detectByTest("platform/qos", "TestUrgentStepsPrecedeOthersAndNoneExceedsItsTimeout"), []edit{
			{"platform/qos/processor.go", "lane.waiters[index].deadline > waiter.deadline", "index < 0"},
		}},
		{"small proofs yield until they expire", detectByTest("protocol/prune", "TestSmallProofsYieldAScarceProcessorWithoutExpiring"), []edit{
			{"protocol/prune/queue.go", "if q.getLane(job.readRequest) == &q.large {", "if true {"},
		}},
		{"a refused cell skips its surveys again", detectByTest("protocol/prune", "TestRefusedCellWaitsForShortQueues"), []edit{
			{"protocol/prune/scheduler.go", " && !state.needsSurvey;", ";"},
		}},
		{"an overloaded pruner replaces late audits", detectByTest("protocol/prune", "TestOverloadedPrunerDoesNotReplaceLateAudits"), []edit{
			{"protocol/prune/scheduler.go", " && s.unsteeredCount < minWindowCount", ""},
		}},
		{"background handlers keep the processor", detectByTest("peer/rpc", "TestOnlyBackgroundMethodsYieldAScarceProcessor"), []edit{
			{"peer/rpc/client.go", "c.Scheduler.Yield(workClass, 1)", "_ = workClass"},
		}},
		{"scarce processors are no overload", detectByTest("peer/rpc", "TestScarceProcessorIsAnOverloadAndDelaysOnlyBackgroundPings"), []edit{
			{"platform/qos/scheduler.go", "max(s.getPeerDelay(), s.processor.getScarceDelay())", "s.getPeerDelay()"},
		}},
	})
}
