package mutation

func init() {
	registerMutations("congestion", []mutation{
		{"fast replies end no congestion", detectByTest("peer/rpc", "TestCongestionEndsWithItsCause/fast writes"), []edit{
			{"peer/rpc/queuedelay.go", "c.queueDelay = min(c.queueDelay, toleratedQueueDelay)", ""},
		}},
		{"a partition ends no congestion", detectByTest("peer/rpc", "TestCongestionEndsWithItsCause/partition"), []edit{
			{"peer/rpc/client.go", "c.observeFailure(now)", ""},
		}},
		{"a congested read requests first parts", detectByTest("testing/sim", "TestCongestedReadRequestsNoFirstParts"), []edit{
			{"protocol/replication/earlyparts.go", " && s.Client.GetCongestion() <= s.Client.GetBaseRoundTrip()/congestedRoundTripDivisor", ""},
		}},
	})
}
