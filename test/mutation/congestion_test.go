package mutation

func init() {
	registerMutations("congestion", []mutation{
		{"fast replies end no congestion", detectByTest("rpc", "TestCongestionEndsWithItsCause/fast writes"), []edit{
			{"rpc/queuedelay.go", "c.queueDelay = min(c.queueDelay, toleratedQueueDelay)", ""},
		}},
		{"a partition ends no congestion", detectByTest("rpc", "TestCongestionEndsWithItsCause/partition"), []edit{
			{"rpc/client.go", "c.observeFailure(now)", ""},
		}},
		{"a congested read requests first parts", detectByTest("sim", "TestCongestedReadRequestsNoFirstParts"), []edit{
			{"replication/earlyparts.go", "s.Client.GetCongestion() > 0", "false"},
		}},
	})
}
