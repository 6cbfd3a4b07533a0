package mutation

func init() {
	registerMutations("voting", []mutation{
		{"returner must fit its whole share", detectByTest("testing/sim", "TestReturnerWithMostOfAnOversizedShareBecomesActive"), []edit{{"protocol/replication/join/fit.go", "!j.mayJoinFull()", "true"}}},
		{"canceled leaver must fit its whole share", detectByTest("testing/sim", "TestFullMembersBecomeActiveAfterCanceledLeaves"), []edit{{"protocol/replication/join/fit.go", "!j.mayJoinFull()", "(self.Incarnation == 0 || !j.mayJoinFull())"}}},
		{"join copies before its share is measured", detectByTest("testing/sim", "TestSmallNewcomerCopiesNothingBeforeItsShareIsMeasured"), []edit{{"protocol/replication/join/fit.go", "j.measuringCount, s.CapacityBytes) {", "j.measuringCount, s.CapacityBytes) {\nreturn true"}}},
		{"unanswered measurement admits a small newcomer", detectByTest("testing/sim", "TestUnansweredMeasurementAdmitsNoSmallNewcomer"), []edit{{"protocol/replication/join/fit.go", "if !isKnown {", "if !isKnown && false {"}}},
		{"the first answer decides the share", detectByTest("testing/sim", "TestFalseSizesDelayNoJoin"), []edit{{"protocol/replication/join/join.go", "minAnswerCount = 2", "minAnswerCount = 1"}}},
		{"a group of three must give two sizes", detectByTest("testing/sim", "TestJoinersMeasureAGroupOfThree"), []edit{
			{"protocol/replication/join/join.go", " && len(cell.Group) > quorum.Intersecting", ""},
		}},
		{"a silent group of three counts as empty", detectByTest("testing/sim", "TestSilentGroupOfThreeAdmitsNoSmallNewcomer"), []edit{
			{"protocol/replication/join/join.go", "if len(members) < quorum.Intersecting {", "if len(cell.Group) <= quorum.Intersecting {"},
		}},
		{"one member decides the share", detectByTest("protocol/replication/join", "TestOneFalseSizeDoesNotInflateTheShare"), []edit{{"protocol/replication/join/fit.go", "(len(answers)-1)/2", "len(answers)-1"}}},
	})
}
