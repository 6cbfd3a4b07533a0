package mutation

func init() {
	registerMutations("copycheck", []mutation{
		{"another view counts as a missing copy", detectByTest("prune", "TestCheckDoesNotCountOtherViewsAsMissingCopies"), []edit{
			{"prune/check.go", "p.hasOtherView &&", "false &&"},
		}},
		{"a check waits for every read", detectByTest("prune", "TestSlowReadDoesNotVoidOtherChecks"), []edit{
			{"prune/check.go", "checkReadTimeout - c.getElapsed()", "sched.Forever"},
		}},
	})
}
