package mutation

func init() {
	registerMutations("exit", []mutation{
		{"leave is announced before it is saved", detectByTest("sim", "TestForgottenLeaversGiveNoAbsentVote"), []edit{
			{"membership/self.go", "if event.IsExit() {", "if false {"},
		}},
		{"exit is not in the saved table", detectByTest("membership", "TestExitIsDurableWhenPublished"), []edit{
			{"membership/statestore.go", "s.saveState(false, unpublished)", "s.saveState(false)"},
		}},
		{"source agrees before it has saved an eviction", detectByTest("sim", "TestForgottenEvictionsGiveNoAbsentVote"), []edit{
			{"replication/summary.go", "s.Membership.SaveRemovals() != nil", "false"},
		}},
		{"step back is no exit", detectByTest("membership", "TestExitIsDurableWhenPublished"), []edit{
			{"lifecycle/lifecycle.go", " || e == EventStepBack", ""},
		}},
	})
}
