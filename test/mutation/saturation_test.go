package mutation

func init() {
	registerMutations("saturation", []mutation{
		{"unbounded hedges", detectByTest("sim", "TestSaturatedLink"), []edit{{"replication/hedge.go", "h.totalCount >= maxHedgeCount || h.peerCounts[peer] >= maxPeerHedgeCount", "false"}}},
		{"write retried behind its own copies", detectByTest("sim", "TestSaturatedLink"), []edit{{"replication/write.go", "current.queuedDeadline = deadline", "current.queuedDeadline = 0"}}},
	})
}
