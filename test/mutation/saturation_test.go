package mutation

func init() {
	registerMutations("saturation", []mutation{
		{"unbounded hedges", detectByTest("testing/sim", "TestSaturatedLink"), []edit{{"protocol/replication/hedge.go", "len(h.pending) >= maxHedgeCount || peerCount >= maxPeerHedgeCount", "false"}}},
		{"hedges to hung members keep their slots", detectByTest("testing/sim", "TestSlowMembersDoNotLookLikeAFullLink"), []edit{{"protocol/replication/hedge.go", "int64(other.sentAt) < h.overtakenBefore.Load()", "false"}}},
		{"slow disk holds the uplink", detectByTest("testing/sim", "TestSlowMembersDoNotLookLikeAFullLink"), []edit{{"protocol/replication/uplinkturn.go", "t.remoteCount >= minPresumingCount", "false"}}},
		{"write retried behind its own copies", detectByTest("testing/sim", "TestSaturatedLink"), []edit{{"protocol/replication/write.go", "current.queuedDeadline = deadline", "current.queuedDeadline = 0"}}},
	})
}
