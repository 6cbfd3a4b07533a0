package mutation

func init() {
	registerMutations("stepback", []mutation{
		{"step back that gives up most votes", detectByTest("testing/sim", "TestRestartDuringALeaveCausesNoStepBack"), []edit{
			{"rules/voting/stepback.go", "gainedVoterBytes >= max(votingBytes, 1)", "gainedVoterBytes+votingBytes > 0"},
		}},
		{"concurrent steps back count each other", detectByTest("rules/voting", "TestMayStepBack"), []edit{
			{"rules/voting/stepback.go", "!member.IsCaughtUp && member.Position.Compare(self) < 0", "false"},
		}},
		{"concurrent steps back need no reservation either", detectByTest("testing/sim", "TestConcurrentStepsBackKeepSevenActiveMembers"), []edit{
			{"rules/voting/stepback.go", "!member.IsCaughtUp && member.Position.Compare(self) < 0", "false"},
			{"protocol/membership/exit.go", "if !hasOnePanel(view) {", "if view.ActiveCount > quorum.MaxMissing {"},
		}},
		{"a leave ignores an announced exit", detectByTest("testing/sim", "TestUnannouncedStepBackPreventsALeave"), []edit{
			{"protocol/membership/exit.go", "v.hasFullGroupsWithout(v.position)", "v.publisher.GetLocalState().Ring.HasFullGroups(v.position)"},
		}},
		{"an eviction ignores an announced exit", detectByTest("testing/sim", "TestUnannouncedStepBackPreventsAnEviction"), []edit{
			{"protocol/membership/evictionvote.go", "excluded = append(excluded, v.exits.ListSubjects()...)", ""},
		}},
		{"a step back ignores a refusal", detectByTest("protocol/membership", "TestLeaverRefusesAStepBack"), []edit{
			{"rules/lease/exit.go", "t.RefusalCount == 0 && ", ""},
		}},
		{"an unused reservation never ends", detectByTest("protocol/membership", "TestUnusedExitReservationEnds"), []edit{
			{"protocol/membership/grantor.go", "g.voter.exits.NoteHeartbeat(request.Sender.Position(), now)", ""},
		}},
		{"successor that is catching up counts as a voter", detectByTest("rules/voting", "TestMayStepBack"), []edit{
			{"rules/voting/stepback.go", "member.IsSuccessor && member.IsCaughtUp", "member.IsSuccessor"},
		}},
		{"step back that costs a write quorum", detectByTest("rules/voting", "TestMayStepBack"), []edit{
			{"rules/voting/stepback.go", "lostQuorumCount == 0 && ", ""},
		}},
		{"no step back if a quorum needs several", detectByTest("rules/voting", "TestMayStepBack"), []edit{
			{"rules/voting/stepback.go", "neededVoterCount > 0", "neededVoterCount < 0"},
		}},
		{"steps back continue after the quorum is restored", detectByTest("rules/voting", "TestMayStepBack"), []edit{
			{"rules/voting/stepback.go", "underreplicatedCount == 0", "underreplicatedCount >= 0"},
		}},
		{"held keys wait for the copy of gained ones", detectByTest("testing/sim", "TestRestartedSuccessorsVoteInTheirEarlierKeys"), []edit{
			{"protocol/replication/repair/scheduler.go", "due.Intersect(ledger.ListInterruptedCompleteKeys().Add(incomplete...))", "due.Add(incomplete[:0]...)"},
		}},
		{"incomplete keys are compared with gained ones", detectByTest("protocol/replication/repair", "TestHeldKeysAreComparedApartFromGainedOnes"), []edit{
			{"protocol/replication/repair/scheduler.go", "ListInterruptedCompleteKeys().Add(incomplete...)", "ListInterruptedCompleteKeys().Add(incomplete[:0]...)"},
		}},
	})
}
