package mutation

func init() {
	const forward = "protocol/coordinator/forward.go"
	registerMutations("slowmembers", []mutation{
		{"a running forwarder gets no hedge", detectByTest("testing/sim", "TestSlowForwardersAreBypassed"), []edit{
			{forward, "reportedAt.CompareAndSwap(0, int64(s.Runtime.Now()))", ""},
		}},
		{"a late member keeps its rank", detectByTest("testing/sim", "TestSlowForwardersAreBypassed"), []edit{
			{"protocol/coordinator/ranking.go", "score += time.Minute", "score += 0"},
		}},
		{"every write to a slow group is hedged", detectByTest("testing/sim", "TestSlowGroupGetsFewHedges"), []edit{
			{forward, " && tryHedge(true)", ""},
		}},
		{"2 refusals fail a write", detectByTest("testing/sim", "TestTwoRefusingForwardersFailNoWrite"), []edit{
			{forward, "len(overloaded) >= quorum.MaxMissing", "len(overloaded) >= 1"},
		}},
		{"a refused hedge abandons a running forwarder", detectByTest("testing/sim", "TestRefusedHedgeDoesNotAbandonARunningForwarder"), []edit{
			{forward, "fanout.CountPending() > 0", "false"},
		}},
		{"a refuser is asked again", detectByTest("testing/sim", "TestTwoRefusingForwardersFailNoWrite"), []edit{
			{forward, "slices.Contains(overloaded, member.Position())", "false"},
		}},
		{"a batch read abandons replies that are arriving", detectByTest("testing/sim", "TestBatchReadOnASlowDownlinkReadsEachRecordOnce"), []edit{
			{"protocol/coordinator/readbatch.go", "Now().Add(batchTimeout)", "Now().Add(batchTimeout / 8)"},
		}},
		{"stalled peers get any number of writes", detectByTest("peer/rpc", "TestWritesForStalledPeersHoldBoundedMemory"), []edit{
			{"peer/rpc/client.go", "bodySize > 0 && c.GetHealth(peer).IsStalled", "false"},
		}},
		{"an overtaken timeout is a sample", detectByTest("peer/rpc", "TestTimeoutsBesidePromptRepliesAreNoCongestion"), []edit{
			{"peer/rpc/queuedelay.go", " && c.promptReplyAt <= sentAt", ""},
		}},
		{"the timeouts of a cut outlast it", detectByTest("peer/rpc", "TestPromptReplyTakesBackTheTimeoutsOfACut"), []edit{
			{"peer/rpc/queuedelay.go", "max(c.queueDelay-c.unconfirmedDelay, 0)", "c.queueDelay"},
		}},
	})
}
