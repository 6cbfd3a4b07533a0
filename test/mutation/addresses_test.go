package mutation

func init() {
	registerMutations("addresses", []mutation{
		{"a named token shows addresses", detectByTest("server/gateway", "TestOnlyTheOperatorGetsAddresses"), []edit{
			{"server/gateway/addresses.go", "p.identifySender(r) == (caller{})", "!p.identifySender(r).isAnonymous"},
		}},
		{"alarms and errors keep their addresses", detectByTest("server/gateway", "TestOnlyTheOperatorGetsAddresses"), []edit{
			{"server/gateway/addresses.go", `"/$1/withheld"`, `"$0"`},
		}},
	})
}
