package mutation

func init() {
	registerMutations("copycheck", []mutation{
		{"another view counts as a missing copy", detectByTest("prune", "TestCheckDoesNotCountOtherViewsAsMissingCopies"), []edit{
			{"prune/check.go", "p.hasOtherView &&", "false &&"},
		}},
		{"a timeout counts as a missing copy", detectByTest("prune", "TestTimeoutOfAChallengeIsUnfinishedWork"), []edit{
			{"prune/round.go", "hasTimedOut := ", "hasTimedOut := false && "},
		}},
		{"a stalled holder counts as a missing copy", detectByTest("prune", "TestCheckDoesNotCountStalledHoldersAsMissingCopies"), []edit{
			{"prune/check.go", "!c.service.Client.IsDown(p.member)", "false"},
		}},
		{"a peer stays down after a reply", detectByTest("prune", "TestCheckDoesNotCountStalledHoldersAsMissingCopies"), []edit{
			{"rpc/client.go", ", health.downAt = now, 0, 0, 0", " = now, 0, 0"},
		}},
		{"each timeout postpones downAt", detectByTest("prune", "TestCheckCountsDownHoldersAsMissingCopies"), []edit{
			{"rpc/client.go", "else if health.downAt == 0", "else"},
		}},
		{"unfinished challenges give a low verdict", detectByTest("archive", "TestVerdictThatDependsOnUnfinishedChallengesIsUnknown"), []edit{
			{"archive/check.go", "check.UnfinishedCount > 0", "false"},
		}},
		{"a check waits for every read", detectByTest("prune", "TestSlowReadDoesNotVoidOtherChecks"), []edit{
			{"prune/check.go", "checkReadTimeout - c.getElapsed()", "sched.Forever"},
		}},
	})
}
