package mutation

func init() {
	registerMutations("bulk", []mutation{
		{"any source denies for the lister", detectByTest("peer/bulk", "TestResultSeparatesDeniedRecordsFromAFailedLister"), []edit{
			{"peer/bulk/share.go", "denier.member.Position() == s.job.Lister.Position()", "true"},
		}},
		{"abandoned share is no failure", detectByTest("testing/sim", "TestMissedRecordIsNotVotedAbsent/fetch fails"), []edit{
			{"peer/bulk/share.go", "s.job.result.IsFailed = true", ""},
		}},
		{"denied keys are forgotten", detectByTest("testing/sim", "TestMissedRecordIsNotVotedAbsent/fetch returns nothing"), []edit{
			{"protocol/replication/comparison/fetch.go", "f.unfetched = append(f.unfetched, result.Denied...)", ""},
		}},
		{"wrong bytes count as fetched", detectByTest("peer/bulk", "TestOneFaultySourceDelaysAJobLittle/wrong bytes"), []edit{
			{"peer/bulk/batch.go", "complete.share.selectNeeded()", "complete.share.derive(nil)"},
		}},
		{"records without space count as fetched", detectByTest("testing/sim", "TestFullMemberWithMoreRecordsIsNoLiveCopy"), []edit{
			{"protocol/replication/intake/intake.go", "len(fitting) < len(job.Entries)", "false"},
		}},
		{"full filesystem is not remembered", detectByTest("testing/sim", "TestFullMemberIsSentNoRecords/filesystem"), []edit{
			{"protocol/replication/intake/intake.go", "i.service.keepRefusedRecords(records)", ""},
		}},
	})
}
