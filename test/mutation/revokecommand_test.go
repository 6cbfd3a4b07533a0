package mutation

func init() {
	registerMutations("revoke command", []mutation{
		{"blocked joiners count", detectByTest("authority", "TestRevokeCountsOnlyJoinersWithoutProblems"), []edit{
			{"authority/revoke.go", `problem != ""`, "false"},
		}},
		{"earlier revocations are not sent", detectByTest("authority", "TestUndeliveredRevocationsAreListedAndChecked"), []edit{
			{"authority/revoke.go", "member.State != identity.StateRevoked", "false"},
		}},
	})
}
