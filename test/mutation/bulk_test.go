package mutation

func init() {
	registerMutations("bulk", []mutation{
		{"any source denies for the lister", detectByTest("bulk", "TestResultSeparatesDeniedRecordsFromAFailedLister"), []edit{
			{"bulk/share.go", "denier.member.Position() == s.job.Lister.Position()", "true"},
		}},
		{"abandoned share is no failure", detectByTest("sim", "TestMissedRecordIsNotVotedAbsent/fetch fails"), []edit{
			{"bulk/share.go", "s.job.result.IsFailed = true", ""},
		}},
		{"denied keys are forgotten", detectByTest("sim", "TestMissedRecordIsNotVotedAbsent/fetch returns nothing"), []edit{
			{"replication/fetch.go", "f.unfetched = append(f.unfetched, result.Denied...)", ""},
		}},
		{"wrong bytes count as fetched", detectByTest("bulk", "TestOneFaultySourceDelaysAJobLittle/wrong bytes"), []edit{
			{"bulk/batch.go", "complete.share.selectNeeded()", "complete.share.derive(nil)"},
		}},
		{"records without space count as fetched", detectByTest("sim", "TestFullMemberWithMoreRecordsIsNoLiveCopy"), []edit{
			{"replication/intake.go", "len(fitting) < len(job.Entries)", "false"},
		}},
		{"full filesystem is not remembered", detectByTest("sim", "TestFullMemberIsSentNoRecords/filesystem"), []edit{
			{"replication/intake.go", "i.service.keepRefusedRecords(records)", ""},
		}},
	})
}
