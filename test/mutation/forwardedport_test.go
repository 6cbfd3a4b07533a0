package mutation

func init() {
	registerMutations("punch at a forwarded port", []mutation{
		{"fallback in the server role", detectByTest("peer/p2p", "TestHolePunchInServerRoleConnectsToListener"), []edit{
			{"peer/p2p/swarm.go", "network.WithSimultaneousConnect(ctx, true, reason)", "network.WithSimultaneousConnect(ctx, false, reason)"},
		}},
		{"second connection stays open", detectByTest("peer/p2p", "TestDialWithFallbackKeepsOneConnection"), []edit{
			{"peer/p2p/holepunch.go", "_ = fallbackConn.Close()", ""},
		}},
	})
}
