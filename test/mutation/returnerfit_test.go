package mutation

func init() {
	registerMutations("voting", []mutation{
		{"returner must fit its whole share", detectByTest("sim", "TestReturnerWithMostOfAnOversizedShareBecomesActive"), []edit{{"replication/joinfit.go", "!j.mayJoinFull()", "true"}}},
		{"canceled leaver must fit its whole share", detectByTest("sim", "TestFullMembersBecomeActiveAfterCanceledLeaves"), []edit{{"replication/joinfit.go", "!j.mayJoinFull()", "(self.Incarnation == 0 || !j.mayJoinFull())"}}},
		{"join copies before its share is measured", detectByTest("sim", "TestSmallNewcomerCopiesNothingBeforeItsShareIsMeasured"), []edit{{"replication/joinfit.go", "len(j.measuring) > 0 {", "len(j.measuring) > 0 {\nreturn true"}}},
		{"unanswered measurement admits a small newcomer", detectByTest("sim", "TestUnansweredMeasurementAdmitsNoSmallNewcomer"), []edit{{"replication/joinfit.go", "j.hasUnansweredPiece {", "false {"}}},
	})
}
