package mutation

func init() {
	registerMutations("revoke command", []mutation{
		{"blocked joiners count", detectByTest("authority", "TestRevokeCountsOnlyJoinersWithoutProblems"), []edit{
			{"authority/revoke.go", `problem != ""`, "false"},
		}},
		{"joiners replace working members", detectByTest("authority", "TestJoinersReplaceNoWorkingMember"), []edit{
			{"authority/revoke.go", "!a.isForced && mayBeWorking(&survey, position)", "false"},
		}},
		{"revocations of unlisted keys are not sent", detectByTest("authority", "TestRevocationOfAnUnlistedKeyIsUndelivered"), []edit{
			{"authority/revoke.go", "isMissing || !isListed", "isMissing && isListed"},
		}},
		{"an evicted gateway exchanges its table once", detectByTest("sim", "TestSyncMembersFindsAMissedLeave"), []edit{
			{"membership/panelsync.go", "current.Incarnation != self.Incarnation", "self == nil"},
		}},
		{"the gateway exchanges no table", detectByTest("sim", "TestSyncMembersFindsAMissedLeave"), []edit{
			{"membership/panelsync.go", "exchange(member)", "member != nil"},
		}},
		{"the gateway ignores disputed evictions", detectByTest("membership", "TestSyncMembersWaitsForDisputedEvictions"), []edit{
			{"membership/exchange.go", "s.isPendingEviction(member)", "false"},
		}},
		{"earlier revocations are not sent", detectByTest("authority", "TestUndeliveredRevocationsAreListedAndChecked"), []edit{
			{"authority/revoke.go", "member.State != identity.StateRevoked", "false"},
		}},
	})
}
