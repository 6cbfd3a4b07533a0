package mutation

func init() {
	detector := detectByTest("testing/sim", "TestCompleteGroupLearnsOfDistantHolders/listed")
	registerMutations("surplusindex", []mutation{
		{"blocked pruner is not listed", detector, []edit{
			{"protocol/replica/distantholders.go", "!view.Responsibility.Contains(key)", "true"},
		}},
		{"listed key is voted absent", detector, []edit{
			{"protocol/replica/distantholders.go", "status = wire.StatusListed", ""},
		}},
		{"read asks no distant holder", detector, []edit{
			{"protocol/coordinator/read.go", " || read.askDistantHolders()", ""},
		}},
	})
}
