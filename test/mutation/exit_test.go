package mutation

func init() {
	registerMutations("exit", []mutation{
		{"leave is announced before it is saved", detectByTest("testing/sim", "TestForgottenLeaversGiveNoAbsentVote"), []edit{
			{"protocol/membership/self.go", "if event.IsExit() {", "if false {"},
		}},
		{"exit is not in the saved table", detectByTest("protocol/membership", "TestExitIsDurableWhenPublished"), []edit{
			{"protocol/membership/statestore/store.go", "s.saveState(false, unpublished)", "s.saveState(false)"},
		}},
		{"source agrees before it has saved an eviction", detectByTest("testing/sim", "TestForgottenEvictionsGiveNoAbsentVote"), []edit{
			{"protocol/replication/comparison/summary.go", "s.Membership.SaveRemovals() != nil", "false"},
		}},
		{"step back is no exit", detectByTest("protocol/membership", "TestExitIsDurableWhenPublished"), []edit{
			{"rules/lifecycle/lifecycle.go", " || e == EventStepBack", ""},
		}},
	})
}
