package mutation

func init() {
	registerMutations("sharedlink", []mutation{
		{"admission ignores the congestion", detectByTest("peer/flow", "TestCongestionReducesTheAdmittedBytes"), []edit{
			{"peer/flow/link.go", "max(l.getCongestion(now), ToleratedCongestion)", "ToleratedCongestion"},
		}},
		{"an overload looks like an outage", detectByTest("testing/sim", "TestOverloadOfASharedLinkGivesNo503"), []edit{
			{"protocol/coordinator/attempt.go", "queueingFactor = 8", "queueingFactor = 0"},
		}},
		{"a short lease waits for a heartbeat connection", detectByTest("peer/p2p", "TestShortLeaseGetsAHeartbeatConnectionBeforeAnyDelay"), []edit{
			{"peer/p2p/transport.go", "timeout < dialTimeout &&", "false &&"},
		}},
	})
}
