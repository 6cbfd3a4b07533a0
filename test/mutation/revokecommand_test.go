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
		{"earlier revocations are not sent", detectByTest("authority", "TestUndeliveredRevocationsAreListedAndChecked"), []edit{
			{"authority/revoke.go", "member.State != identity.StateRevoked", "false"},
		}},
	})
}
