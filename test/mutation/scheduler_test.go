package mutation

func init() {
	registerMutations("scheduler", []mutation{
		{"scarce processors leave the window of queries wide", detectByTest("platform/qos", "TestScarceProcessorNarrowsTheAdaptiveLimit"), []edit{
			{"platform/qos/classes.go", "scarceSlotCount: 2", "scarceSlotCount: 0"},
		}},
		{"late replies on a scarce processor leave the window wide", detectByTest("platform/qos", "TestLimitStaysNarrowUntilRepliesArePrompt"), []edit{
			{"platform/qos/adaptivelimit.go", "return cmp.Or(l.ceiling, count)", "return count"},
		}},
		{"a past scarcity narrows the window for good", detectByTest("platform/qos", "TestLateRepliesAloneDoNotKeepTheLimitNarrow"), []edit{
			{"platform/qos/adaptivelimit.go", "case now >= l.ceilingExpiresAt:", "case false:"},
		}},
		{"slots expire while their work waits for a processor", detectByTest("platform/qos", "TestScarceProcessorAdmitsFewComparisonsForLonger"), []edit{
			{"platform/qos/slots.go", "slotDelayFactor = 16", "slotDelayFactor = 0"},
		}},
		{"a scarcity ends before the next sample", detectByTest("platform/qos", "TestScarcityOutlastsSlowSamplesAndOnePromptOne"), []edit{
			{"platform/qos/processor.go", "min(lifetimeFactor*shorterDelay, maxExtraLifetime)", "0"},
		}},
		{"one prompt sample ends a scarcity", detectByTest("platform/qos", "TestScarcityOutlastsSlowSamplesAndOnePromptOne"), []edit{
			{"platform/qos/processor.go", " && p.getScarceDelay() == 0", ""},
		}},
		{"a pause of the process is a load", detectByTest("platform/qos", "TestLoadIsTheLongerDelayAndIgnoresOnePause"), []edit{
			{"platform/qos/processor.go", "min(delay, p.lastDelay)", "delay"},
		}},
		{"failed calls take no sample", detectByTest("peer/rpc", "TestFailedCallsOnAScarceProcessorDelayRetriesAndBackgroundStalls"), []edit{
			{"peer/rpc/client.go", "c.Scheduler.NoteFailedCall()", ""},
		}},
		{"background calls give up as soon as reads", detectByTest("peer/rpc", "TestFailedCallsOnAScarceProcessorDelayRetriesAndBackgroundStalls"), []edit{
			{"peer/rpc/stall.go", "now.Add(-c.getStallExtension(class))", "now"},
		}},
		{"canceled queries are sent", detectByTest("protocol/summary", "TestCanceledQueriesAreNotSent"), []edit{
			{"protocol/summary/batcher.go", "pending.isCanceled.Load()", "false"},
		}},
		{"a canceled request counts as a prompt reply", detectByTest("platform/qos", "TestUnsentRequestsDoNotRaiseTheLimit"), []edit{
			{"platform/qos/slots.go", "!finished.IsUnsent()", "true"},
		}},
		{"a comparison times out in its own queue", detectByTest("testing/sim", "TestCatchUpBehindItsOwnQueueRepeatsFewQueries"), []edit{
			{"protocol/replication/comparison/reconcile.go", "return sched.Forever", "return summary.Timeout"},
		}},
		{"the idle limit closes the connections of comparisons", detectByTest("peer/p2p", "TestConnectionsOfRecentComparisonsOutlastTheIdleLimit"), []edit{
			{"peer/p2p/receive.go", "r.repairedAt = now", ""},
		}},
		{"follow-up probes add to the routine ones", detectByTest("server/health", "TestSteadyFailuresCostFewProbesAndHideNoOutage"), []edit{
			{"server/health/neighbors.go", "minRoutineCount    = 1", "minRoutineCount = RoutineProbeCount"},
		}},
	})
}
