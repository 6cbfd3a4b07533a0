package mutation

func init() {
	registerMutations("punch at a forwarded port", []mutation{
		{"fallback in the server role", detectByTest("transport/p2p", "TestHolePunchInServerRoleConnectsToListener"), []edit{
			{"transport/p2p/swarm.go", "network.WithSimultaneousConnect(ctx, true, reason)", "network.WithSimultaneousConnect(ctx, false, reason)"},
		}},
		{"second connection stays open", detectByTest("transport/p2p", "TestDialWithFallbackKeepsOneConnection"), []edit{
			{"transport/p2p/holepunch.go", "_ = fallbackConn.Close()", ""},
		}},
	})
}
