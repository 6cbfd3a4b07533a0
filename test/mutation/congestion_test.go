package mutation

func init() {
	registerMutations("congestion", []mutation{
		{"fast replies end no congestion", detectByTest("peer/rpc", "TestCongestionEndsWithItsCause/fast writes"), []edit{
			{"peer/rpc/queuedelay.go", "c.queueDelay = min(c.queueDelay, max(longest, toleratedQueueDelay))", "_ = longest"},
		}},
		{"a healed partition is a congestion", detectByTest("peer/rpc", "TestRequestsLostInAPartitionAreNoCongestion"), []edit{
			{"peer/rpc/queuedelay.go", " && sentAt >= c.silenceEndedAt", ""},
		}},
		{"jitter keeps a congestion", detectByTest("peer/rpc", "TestCongestionEndsWithItsCause/writes with jitter"), []edit{
			{"peer/rpc/queuedelay.go", "shortDelayDivisor = 4", "shortDelayDivisor = 1000"},
		}},
		{"a partition ends no congestion", detectByTest("peer/rpc", "TestCongestionEndsWithItsCause/partition"), []edit{
			{"peer/rpc/client.go", "c.observeFailure(now)", ""},
		}},
		{"a congested read requests first parts", detectByTest("testing/sim", "TestCongestedReadRequestsNoFirstParts"), []edit{
			{"protocol/coordinator/earlyparts.go", " && s.Client.GetCongestion() <= s.Client.GetBaseRoundTrip()/congestedRoundTripDivisor", ""},
		}},
	})
}
