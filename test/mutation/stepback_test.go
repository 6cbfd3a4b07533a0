package mutation

func init() {
	registerMutations("stepback", []mutation{
		{"step back that gives up most votes", detectByTest("sim", "TestRestartDuringALeaveCausesNoStepBack"), []edit{
			{"voting/stepback.go", "gainedVoterBytes >= max(votingBytes, 1)", "gainedVoterBytes+votingBytes > 0"},
		}},
		{"concurrent steps back count each other", detectByTest("sim", "TestConcurrentStepsBackKeepSevenActiveMembers"), []edit{
			{"voting/stepback.go", "!member.IsCaughtUp && member.Position.Compare(self) < 0", "false"},
		}},
		{"successor that is catching up counts as a voter", detectByTest("voting", "TestMayStepBack"), []edit{
			{"voting/stepback.go", "member.IsSuccessor && member.IsCaughtUp", "member.IsSuccessor"},
		}},
		{"step back that costs a write quorum", detectByTest("voting", "TestMayStepBack"), []edit{
			{"voting/stepback.go", "lostQuorumCount == 0 && ", ""},
		}},
		{"no step back if a quorum needs several", detectByTest("voting", "TestMayStepBack"), []edit{
			{"voting/stepback.go", "neededVoterCount > 0", "neededVoterCount < 0"},
		}},
		{"steps back continue after the quorum is restored", detectByTest("sim", "TestStepsBackEndOnceTheQuorumIsRestored"), []edit{
			{"voting/stepback.go", "underreplicatedCount == 0", "underreplicatedCount >= 0"},
		}},
		{"held keys wait for the copy of gained ones", detectByTest("sim", "TestRestartedSuccessorsVoteInTheirEarlierKeys"), []edit{
			{"replication/repair.go", "due.Intersect(standing.Ledger.ListInterruptedCompleteKeys().Add(incomplete...))", "due"},
		}},
		{"incomplete keys are compared with gained ones", detectByTest("sim", "TestLeaseLapseAfterAnUnresolvedEvictionStopsNoWrites"), []edit{
			{"replication/repair.go", "ListInterruptedCompleteKeys().Add(incomplete...)", "ListInterruptedCompleteKeys()"},
		}},
		{"restart drops the history hint", detectByTest("sim", "TestRestartAfterAnUnresolvedEvictionStopsNoWrites"), []edit{
			{"voting/saved.go", " historyHint: saved.HistoryHint,", ""},
		}},
		{"history hint counts as history", detectByTest("voting", "TestHistoryHintResolvesNoEviction"), []edit{
			{"voting/saved.go", "saved.PreviouslyComplete, historyHint:", "saved.PreviouslyComplete.Add(saved.HistoryHint...), historyHint:"},
		}},
	})
}
