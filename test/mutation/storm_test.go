package mutation

func init() {
	registerMutations("storm", []mutation{
		{"pings and heartbeats ignore the congestion", detectByTest("testing/sim", "TestOverloadEndsAfterAPause"), []edit{
			{"peer/rpc/queuedelay.go", "retryDelayFactor = 8", "retryDelayFactor = 0"},
		}},
		{"requests for summaries have no window", detectByTest("testing/sim", "TestLateSummariesLimitTheUnansweredRequests"), []edit{
			{"protocol/replication/requestwindow.go", "minRequestCount = 4", "minRequestCount = 4096"},
		}},
		{"late replies widen the window", detectByTest("protocol/replication", "TestRequestWindow"), []edit{
			{"protocol/replication/requestwindow.go", "isLate || len(w.waiting) == 0", "len(w.waiting) == 0"},
		}},
		{"a member that replies late is silent", detectByTest("testing/sim", "TestLateRepliesDoNotMakeEveryRoundFull"), []edit{
			{"protocol/membership/heartbeat.go", "h.lateReplies.removeFrom(silent)", "silent"},
		}},
		{"members that reply late cause prompt attempts to evict", detectByTest("protocol/membership", "TestSlowRepliesCauseFewEvictionAttempts"), []edit{
			{"protocol/membership/heartbeat.go", "h.lateReplies.removeFrom(silent)", "silent"},
			{"protocol/membership/eviction.go", "attemptWindowFactor = 256", "attemptWindowFactor = 0"},
		}},
		{"attempts to evict ignore the congestion", detectByTest("protocol/membership", "TestLostRepliesCauseFewEvictionAttempts"), []edit{
			{"protocol/membership/eviction.go", "at.isDue(now, timeout, congestion)", "at.isDue(now, timeout, 0*congestion)"},
		}},
		{"health probes ignore the congestion", detectByTest("server/health", "TestCongestionLimitsFollowUpProbes"), []edit{
			{"server/health/neighbors.go", "(halvingCongestion+t.Congestion)", "halvingCongestion"},
		}},
		{"the periodic check ignores the congestion", detectByTest("testing/sim", "TestPeriodicCheckWaitsForACongestion"), []edit{
			{"protocol/replication/periodic.go", "checkDelayFactor = 2048", "checkDelayFactor = 0"},
		}},
		{"a queue beyond the timeouts is no congestion", detectByTest("testing/sim", "TestOverloadEndsAfterAPause"), []edit{
			{"peer/rpc/queuedelay.go", "health.lastRequestAt > sentAt", "false"},
		}},
	})
}
