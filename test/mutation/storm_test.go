package mutation

func init() {
	registerMutations("storm", []mutation{
		{"pings and heartbeats ignore the congestion", detectByTest("sim", "TestOverloadEndsAfterAPause"), []edit{
			{"rpc/queuedelay.go", "retryDelayFactor = 8", "retryDelayFactor = 0"},
		}},
		{"attempts to evict ignore the congestion", detectByTest("membership", "TestSlowRepliesCauseFewEvictionAttempts"), []edit{
			{"membership/eviction.go", "attemptWindowFactor = 256", "attemptWindowFactor = 0"},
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
