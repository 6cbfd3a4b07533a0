package mutation

func init() {
	registerMutations("handshake", []mutation{
		{"any key answers a dial", detectByTest("peer/p2p", "TestHandshakeRefusesAnotherKey"), []edit{
			{"peer/p2p/security.go", `expectedID != "" && id != expectedID`, "false"},
		}},
		{"a chain is accepted", detectByTest("peer/p2p", "TestHandshakeRefusesOtherKeyTypesAndChains"), []edit{
			{"peer/p2p/security.go", "len(certificates) != 1", "len(certificates) == 0"},
		}},
	})
}
