package mutation

func init() {
	registerMutations("shedding", []mutation{
		{"no call is shed", detectByTest("testing/sim", "TestOverloadEndsWhileClientsGoOn"), []edit{
			{"server/node/node.go", "n.client.EnableShedding(config.Network.LeaseDuration())", ""},
		}},
		{"a read asks every nearby member before its last resort", detectByTest("testing/sim", "TestReadAsksFewMembersOfAGroupThatIsCatchingUp"), []edit{
			{"protocol/coordinator/read.go", "len(r.deferredSources) == quorum.MaxMissing+1", "false"},
		}},
	})
}
