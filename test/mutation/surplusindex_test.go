package mutation

func init() {
	detector := detectByTest("testing/sim", "TestRestoredGroupLearnsOfDistantHolders")
	registerMutations("surplusindex", []mutation{
		{"blocked pruner is not listed", detector, []edit{
			{"protocol/replication/distantholders.go", "!view.Responsibility.Contains(key)", "true"},
		}},
		{"listed key is voted absent", detector, []edit{
			{"protocol/replication/distantholders.go", "status = wire.StatusListed", ""},
		}},
		{"read asks no distant holder", detector, []edit{
			{"protocol/replication/read.go", " || read.askDistantHolders()", ""},
		}},
	})
}
