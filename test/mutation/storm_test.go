package mutation

func init() {
	registerMutations("storm", []mutation{
		{"pings and heartbeats ignore the congestion", detectByTest("sim", "TestOverloadEndsAfterAPause"), []edit{
			{"rpc/queuedelay.go", "retryDelayFactor = 8", "retryDelayFactor = 0"},
		}},
		{"requests for summaries have no window", detectByTest("sim", "TestLateSummariesLimitTheUnansweredRequests"), []edit{
			{"replication/requestwindow.go", "minRequestCount = 4", "minRequestCount = 4096"},
		}},
		{"late replies widen the window", detectByTest("replication", "TestRequestWindow"), []edit{
			{"replication/requestwindow.go", "isLate || len(w.waiting) == 0", "len(w.waiting) == 0"},
		}},
		{"a member that replies late is silent", detectByTest("sim", "TestLateRepliesDoNotMakeEveryRoundFull"), []edit{
			{"membership/heartbeat.go", "h.lateReplies.removeFrom(silent)", "silent"},
		}},
		{"members that reply late cause prompt attempts to evict", detectByTest("membership", "TestSlowRepliesCauseFewEvictionAttempts"), []edit{
			{"membership/heartbeat.go", "h.lateReplies.removeFrom(silent)", "silent"},
			{"membership/eviction.go", "attemptWindowFactor = 256", "attemptWindowFactor = 0"},
		}},
		{"attempts to evict ignore the congestion", detectByTest("membership", "TestLostRepliesCauseFewEvictionAttempts"), []edit{
			{"membership/eviction.go", "at.isDue(now, timeout, congestion)", "at.isDue(now, timeout, 0*congestion)"},
		}},
		{"health probes ignore the congestion", detectByTest("health", "TestCongestionLimitsFollowUpProbes"), []edit{
			{"health/neighbors.go", "(halvingCongestion+t.Congestion)", "halvingCongestion"},
		}},
		{"the periodic check ignores the congestion", detectByTest("sim", "TestPeriodicCheckWaitsForACongestion"), []edit{
			{"replication/periodic.go", "checkDelayFactor = 2048", "checkDelayFactor = 0"},
		}},
		{"a queue beyond the timeouts is no congestion", detectByTest("sim", "TestOverloadEndsAfterAPause"), []edit{
			{"rpc/queuedelay.go", "health.lastRequestAt > sentAt", "false"},
		}},
	})
}
