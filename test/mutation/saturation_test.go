package mutation

func init() {
	registerMutations("saturation", []mutation{
		{"unbounded hedges", detectByTest("sim", "TestSaturatedLink"), []edit{{"replication/hedge.go", "len(h.pending) >= maxHedgeCount || peerCount >= maxPeerHedgeCount", "false"}}},
		{"hedges to hung members keep their slots", detectByTest("sim", "TestSlowMembersDoNotLookLikeAFullLink"), []edit{{"replication/hedge.go", "int64(other.sentAt) < h.overtakenBefore.Load()", "false"}}},
		{"slow disk holds the uplink", detectByTest("sim", "TestSlowMembersDoNotLookLikeAFullLink"), []edit{{"replication/uplinkturn.go", "t.remoteCount >= minPresumingCount", "false"}}},
		{"write retried behind its own copies", detectByTest("sim", "TestSaturatedLink"), []edit{{"replication/write.go", "current.queuedDeadline = deadline", "current.queuedDeadline = 0"}}},
	})
}
