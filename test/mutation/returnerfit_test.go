package mutation

func init() {
	registerMutations("voting", []mutation{
		{"returner must fit its whole share", detectByTest("sim", "TestReturnerWithMostOfAnOversizedShareBecomesActive"), []edit{{"replication/joinfit.go", "!j.view.IsReturning()", "true"}}},
	})
}
