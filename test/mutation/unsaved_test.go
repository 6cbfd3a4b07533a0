package mutation

func init() {
	registerMutations("unsaved", []mutation{
		{"incomplete members show that a record is not saved", detectByTest("sim", "TestUnreadableLastCopyOfASavedRecordBlocksALeave"), []edit{
			{"replication/unsaved.go", " && answer.Report.Disk == voting.DiskComplete", " && answer.Report.Disk <= voting.DiskComplete"},
		}},
		{"an unreadable copy of a failed write blocks a leave", detectByTest("sim", "TestUnreadableCopyOfAFailedWriteDoesNotBlockALeave"), []edit{
			{"replication/unsaved.go", "absentCount >= quorum.Absent", "absentCount > quorum.GroupSize"},
		}},
	})
}
