package mutation

func init() {
	const p2p = "peer/p2p"
	registerMutations("window", []mutation{
		{"a circuit has no send window", detectByTest(p2p, "TestHeartbeatWaitsBehindOneWindowAtMost"), []edit{
			{p2p + "/send.go", "isWindowed := c.isWindowedLocked(item.lane, size, now)", "isWindowed := false"},
		}},
		{"a send window ignores the delay", detectByTest(p2p, "TestSendWindowFillsThePathAndBoundsItsQueue"), []edit{
			{p2p + "/window.go", "float64(target-delay)", "float64(target)"},
		}},
		{"a circuit yields to the sender's router queue", detectByTest(p2p, "TestCircuitKeepsItsWindowBehindARouterQueue"), []edit{
			{p2p + "/window.go", "delay := c.subtractRouterDelay(", "delay := ("},
		}},
		{"a circuit yields to the receiver's router queue", detectByTest(p2p, "TestCircuitKeepsItsWindowBehindARouterQueue"), []edit{
			{p2p + "/window.go", "delay := r.subtractRouterDelay(", "delay := ("},
		}},
		{"reads starve the tunnel", detectByTest(p2p, "TestTunnelIsNotStarvedByReads"), []edit{
			{p2p + "/queue.go", "if l == tunnelLane {", "if false {"},
		}},
	})
}
