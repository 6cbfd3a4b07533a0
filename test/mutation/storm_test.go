package mutation

func init() {
	registerMutations("storm", []mutation{
		{"pings and heartbeats ignore the congestion", detectByTest("sim", "TestOverloadEndsAfterAPause"), []edit{
			{"rpc/queuedelay.go", "retryDelayFactor = 8", "retryDelayFactor = 0"},
		}},
		{"a queue beyond the timeouts is no congestion", detectByTest("sim", "TestOverloadEndsAfterAPause"), []edit{
			{"rpc/queuedelay.go", "health.lastRequestAt > sentAt", "false"},
		}},
	})
}
