package mutation

func init() {
	registerMutations("unsaved", []mutation{
		{"incomplete members show that a record is not saved", detectByTest("testing/sim", "TestUnreadableLastCopyOfASavedRecordBlocksALeave"), []edit{
			{"protocol/replication/scrub/unsaved.go", " && answer.Report.Disk == voting.DiskComplete", " && answer.Report.Disk <= voting.DiskComplete"},
		}},
		{"an unreadable copy of a failed write blocks a leave", detectByTest("testing/sim", "TestUnreadableCopyOfAFailedWriteDoesNotBlockALeave"), []edit{
			{"protocol/replication/scrub/unsaved.go", "absentCount >= quorum.Absent", "absentCount > quorum.GroupSize"},
		}},
	})
}
