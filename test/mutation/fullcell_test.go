package mutation

func init() {
	registerMutations("repairspace", []mutation{
		{"a key list ends with the first record that does not fit", detectByTest("testing/sim", "TestFullMemberFetchesSmallRecordAfterManyLargeOnes"), []edit{
			{"protocol/replication/comparison/fetch.go", " && !f.service.Intake.HasSpaceFor(1)", ""},
		}},
		{"the complete part of a split cell has no retry", detectByTest("testing/sim", "TestFullCellIsComparedAgainAfterASplit"), []edit{
			{"protocol/replication/repair/scheduler.go", "len(complete) > 0 {", "len(complete) < 0 {"},
		}},
	})
}
