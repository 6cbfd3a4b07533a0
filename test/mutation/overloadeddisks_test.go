package mutation

func init() {
	detector := detectByTest("testing/sim", "TestWriteTimeoutDistinguishesOverloadedFromHungDisks")
	registerMutations("overloadeddisks", []mutation{
		{"overloaded disks are reported as unavailable", detector, []edit{
			{"protocol/replication/write.go", "&& pending.hasProgressingQuorum()", "&& false"},
		}},
		{"hung disks are reported as busy", detector, []edit{
			{"protocol/replication/pendingwrites.go", "member.backlog.receiptAt > since", "since > 0"},
		}},
		{"a saved write leaves the backlogs of members that are storing it", detectByTest("testing/sim", "TestWriteBehindTheCopiesOfSavedWritesIsRefusedEarly"), []edit{
			{"protocol/replication/pendingwrites.go", "(!w.isReleased || member.hasCopy)", "!w.isReleased"},
		}},
		{"lost copies stay in a backlog", detectByTest("protocol/replication", "TestEndedWriteStaysInTheBacklogOnlyWhileItIsBeingStored"), []edit{
			{"protocol/replication/pendingwrites.go", "(!w.isReleased || member.hasCopy)", "(!w.isReleased || member.requestCount > 0)"},
		}},
		{"writes to slow disks take the whole upload budget", detectByTest("protocol/replication", "TestWritesToSlowDisksLeaveUploadBudgetToOtherGroups"), []edit{
			{"protocol/replication/pendingwrites.go", "t.budgetBytes > sharedBudgetBytes", "false"},
		}},
		{"a member with a full queue counts as down", detectByTest("protocol/replication", "TestMemberWithAFullQueueIsResponsive"), []edit{
			{"protocol/replication/write.go", "+a.countStatus(wire.StatusBusy)", ""},
		}},
		{"a large write is repeated behind its own copies", detectByTest("testing/sim", "TestLargeWriteIsNotRepeatedWhileAQuorumIsStoringIt"), []edit{
			{"protocol/replication/write.go", "awaitsDisks := isLate &&", "awaitsDisks := isLate && !current.isScattered &&"},
		}},
		{"a write that awaits hung disks asks no member again", detectByTest("testing/sim", "TestWriteWithHungDisksRetriesATransientFailure"), []edit{
			{"protocol/replication/write.go", "view.GetMembers(current.resetTransientFailures())", "view.GetMembers(nil)"},
		}},
		{"an extended write counts a receipt twice", detectByTest("testing/sim", "TestWriteWithHungDisksRetriesATransientFailure"), []edit{
			{"protocol/replication/write.go", "transientStatuses := []wire.Status{", "transientStatuses := []wire.Status{wire.StatusOK, "},
		}},
		{"a request timeout discards the reported copy", detectByTest("protocol/replication", "TestReportedCopyCountsAfterItsRequestTimesOut"), []edit{
			{"protocol/replication/write.go", "(status == 0 || status == wire.StatusNoReply) && (position == self", "status == 0 && (position == self"},
		}},
	})
}
