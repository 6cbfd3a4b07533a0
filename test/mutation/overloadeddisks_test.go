package mutation

func init() {
	detector := detectByTest("sim", "TestWriteTimeoutDistinguishesOverloadedFromHungDisks")
	registerMutations("overloadeddisks", []mutation{
		{"overloaded disks are reported as unavailable", detector, []edit{
			{"replication/write.go", "&& pending.hasProgressingQuorum()", "&& false"},
		}},
		{"hung disks are reported as busy", detector, []edit{
			{"replication/pendingwrites.go", "member.backlog.receiptAt > since", "since > 0"},
		}},
		{"a saved write leaves the backlogs of members that are storing it", detectByTest("sim", "TestWriteBehindTheCopiesOfSavedWritesIsRefusedEarly"), []edit{
			{"replication/pendingwrites.go", "(!w.isReleased || member.hasCopy)", "!w.isReleased"},
		}},
		{"lost copies stay in a backlog", detectByTest("replication", "TestEndedWriteStaysInTheBacklogOnlyWhileItIsBeingStored"), []edit{
			{"replication/pendingwrites.go", "(!w.isReleased || member.hasCopy)", "(!w.isReleased || member.requestCount > 0)"},
		}},
		{"writes to slow disks take the whole upload budget", detectByTest("replication", "TestWritesToSlowDisksLeaveUploadBudgetToOtherGroups"), []edit{
			{"replication/pendingwrites.go", "t.budgetBytes > sharedBudgetBytes", "false"},
		}},
		{"a member with a full queue counts as down", detectByTest("replication", "TestMemberWithAFullQueueIsResponsive"), []edit{
			{"replication/write.go", "+a.countStatus(wire.StatusBusy)", ""},
		}},
		{"a large write is repeated behind its own copies", detectByTest("sim", "TestLargeWriteIsNotRepeatedWhileAQuorumIsStoringIt"), []edit{
			{"replication/write.go", "awaitsDisks := isLate &&", "awaitsDisks := isLate && !current.isScattered &&"},
		}},
		{"a write that awaits hung disks asks no member again", detectByTest("sim", "TestWriteWithHungDisksRetriesATransientFailure"), []edit{
			{"replication/write.go", "view.GetMembers(current.resetTransientFailures())", "view.GetMembers(nil)"},
		}},
		{"an extended write counts a receipt twice", detectByTest("sim", "TestWriteWithHungDisksRetriesATransientFailure"), []edit{
			{"replication/write.go", "transientStatuses := []wire.Status{", "transientStatuses := []wire.Status{wire.StatusOK, "},
		}},
		{"a request timeout discards the reported copy", detectByTest("replication", "TestReportedCopyCountsAfterItsRequestTimesOut"), []edit{
			{"replication/write.go", "(status == 0 || status == wire.StatusNoReply) && (position == self", "status == 0 && (position == self"},
		}},
	})
}
