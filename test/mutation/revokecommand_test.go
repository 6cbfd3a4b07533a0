package mutation

func init() {
	registerMutations("revoke command", []mutation{
		{"blocked joiners count", detectByTest("cli/authority", "TestRevokeCountsOnlyJoinersWithoutProblems"), []edit{
			{"cli/authority/revoke.go", `problem != ""`, "false"},
		}},
		{"silent members count", detectByTest("cli/authority", "TestRevokeCountsOnlyMembersThatAnswer"), []edit{
			{"cli/authority/revoke.go", "if !a.isForced {", "if false {"},
		}},
		{"a finished leave gets a pending revocation", detectByTest("cli/authority", "TestRevocationAfterAFinishedLeaveImpliesNoLoss/plain"), []edit{
			{"cli/authority/revoke.go", ", a.checkFinishedLeaves(revocations)", ""},
		}},
		{"an eviction counts as a finished leave", detectByTest("cli/authority", "TestRevocationAfterAFinishedLeaveImpliesNoLoss/evicted"), []edit{
			{"cli/authority/revoke.go", " && member.EvictedSecondsAgo == nil", ""},
		}},
		{"joiners replace working members", detectByTest("cli/authority", "TestJoinersReplaceNoWorkingMember"), []edit{
			{"cli/authority/revoke.go", "!a.isForced && mayBeWorking(&survey, position)", "false"},
		}},
		{"revocations of unlisted keys are not sent", detectByTest("cli/authority", "TestRevocationOfAnUnlistedKeyIsUndelivered"), []edit{
			{"cli/authority/revoke.go", "delivered[revocation.Position()] != revocation.Signature", "signature, isListed := delivered[revocation.Position()]; isListed && signature != revocation.Signature"},
		}},
		{"an evicted gateway exchanges its table once", detectByTest("testing/sim", "TestSyncMembersFindsAMissedLeave"), []edit{
			{"protocol/membership/exchange/panelsync.go", "current.Incarnation != self.Incarnation", "self == nil"},
		}},
		{"the gateway exchanges no table", detectByTest("testing/sim", "TestSyncMembersFindsAMissedLeave"), []edit{
			{"protocol/membership/exchange/panelsync.go", "exchange(member)", "member != nil"},
		}},
		{"the gateway ignores disputed evictions", detectByTest("protocol/membership", "TestSyncMembersWaitsForDisputedEvictions"), []edit{
			{"protocol/membership/exchange/run.go", "r.isPendingEviction(member)", "false"},
		}},
		{"earlier revocations are not sent", detectByTest("cli/authority", "TestUndeliveredRevocationsAreListedAndChecked"), []edit{
			{"cli/authority/revoke.go", "delivered[revocation.Position()] != revocation.Signature", "false"},
		}},
	})
}
