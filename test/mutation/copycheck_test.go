package mutation

func init() {
	registerMutations("copycheck", []mutation{
		{"another view counts as a missing copy", detectByTest("protocol/prune", "TestCheckDoesNotCountOtherViewsAsMissingCopies"), []edit{
			{"protocol/prune/check.go", "|| current.hasOtherView", "|| false"},
		}},
		{"a group that changes during the read gives a proof", detectByTest("testing/sim", "TestCopyProofReportsAGroupThatChangesDuringTheRead"), []edit{
			{"protocol/prune/copyproof.go", "if !isSameGroup {", "if false {"},
		}},
		{"a timeout counts as a missing copy", detectByTest("protocol/prune", "TestCheckDoesNotCountTimeoutsAsMissingCopies"), []edit{
			{"protocol/prune/check.go", "; s.Client.IsDown(holder) {", "; !unanswered.isStalled || s.Client.IsDown(holder) {"},
		}},
		{"a relayed proof counts", detectByTest("protocol/prune", "TestCheckAcceptsOnlyAHoldersOwnProof"), []edit{
			{"protocol/prune/copyproof.go", " checker[:], prover[:],", ""},
		}},
		{"a check verifies no proof", detectByTest("protocol/prune", "TestCheckAcceptsOnlyAHoldersOwnProof"), []edit{
			{"protocol/prune/check.go", "reply.Hash == computeCopyProof(", "reply.Hash != computeCopyProof(self, self, nil, nil) || reply.Hash == computeCopyProof("},
		}},
		{"a stalled holder counts as a missing copy", detectByTest("protocol/prune", "TestCheckDoesNotCountStalledHoldersAsMissingCopies"), []edit{
			{"protocol/prune/check.go", "; s.Client.IsDown(holder) {", "; unanswered.isStalled {"},
		}},
		{"a peer stays down after a reply", detectByTest("protocol/prune", "TestCheckDoesNotCountStalledHoldersAsMissingCopies"), []edit{
			{"peer/rpc/client.go", ", health.downAt = now, 0, 0, 0", " = now, 0, 0"},
		}},
		{"each timeout postpones downAt", detectByTest("protocol/prune", "TestCheckCountsDownHoldersAsMissingCopies"), []edit{
			{"peer/rpc/client.go", "else if health.downAt == 0", "else"},
		}},
		{"unfinished challenges give a low verdict", detectByTest("cli/archive", "TestVerdictThatDependsOnUnfinishedChallengesIsUnknown"), []edit{
			{"cli/archive/check.go", "check.UnfinishedCount > 0", "false"},
		}},
		{"a check waits for every read", detectByTest("protocol/prune", "TestSlowReadDoesNotVoidOtherChecks"), []edit{
			{"protocol/prune/check.go", "checkReadTimeout - c.getElapsed()", "sched.Forever"},
		}},
	})
}
