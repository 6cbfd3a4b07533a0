package mutation

func init() {
	registerMutations("copycheck", []mutation{
		{"another view counts as a missing copy", detectByTest("prune", "TestCheckDoesNotCountOtherViewsAsMissingCopies"), []edit{
			{"prune/check.go", "p.hasOtherView &&", "false &&"},
		}},
		{"a timeout counts as a missing copy", detectByTest("prune", "TestTimeoutOfAChallengeIsUnfinishedWork"), []edit{
			{"prune/round.go", "hasTimedOut := ", "hasTimedOut := false && "},
		}},
		{"unfinished challenges give a low verdict", detectByTest("archive", "TestVerdictThatDependsOnUnfinishedChallengesIsUnknown"), []edit{
			{"archive/check.go", "check.UnfinishedCount > 0", "false"},
		}},
		{"a check waits for every read", detectByTest("prune", "TestSlowReadDoesNotVoidOtherChecks"), []edit{
			{"prune/check.go", "checkReadTimeout - c.getElapsed()", "sched.Forever"},
		}},
	})
}
