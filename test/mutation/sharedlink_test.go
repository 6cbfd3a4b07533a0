package mutation

func init() {
	registerMutations("sharedlink", []mutation{
		{"admission ignores the congestion", detectByTest("stripe", "TestCongestionReducesTheAdmittedBytes"), []edit{
			{"stripe/link.go", "if q.GetCongestion == nil {", "if true {"},
		}},
		{"an overload looks like an outage", detectByTest("sim", "TestOverloadOfASharedLinkGivesNo503"), []edit{
			{"replication/attempt.go", "queueingFactor = 8", "queueingFactor = 0"},
		}},
		{"a short lease waits for a heartbeat connection", detectByTest("transport/p2p", "TestShortLeaseGetsAHeartbeatConnectionBeforeAnyDelay"), []edit{
			{"transport/p2p/transport.go", "timeout < dialTimeout &&", "false &&"},
		}},
	})
}
