package mutation

func init() {
	detector := detectByTest("testing/sim", "TestWriteTimeoutDistinguishesOverloadedFromHungDisks")
	registerMutations("overloadeddisks", []mutation{
		{"overloaded disks are reported as unavailable", detector, []edit{
			{"protocol/coordinator/write.go", "&& ticket.HasProgressingQuorum(", "&& false && ticket.HasProgressingQuorum("},
		}},
		{"hung disks are reported as busy", detector, []edit{
			{"peer/flow/path.go", "m.path.receiptAt > max(since, 0)", "since > 0"},
		}},
		{"a saved write leaves the backlogs of members that are storing it", detectByTest("peer/flow", "TestEndedWriteTakesCreditOnlyWhileItIsBeingStored"), []edit{
			{"peer/flow/path.go", "m.isStoring && !m.hasReceipt", "m.isStoring && !m.hasReceipt && !t.isClosed"},
		}},
		{"lost copies stay in a backlog", detectByTest("peer/flow", "TestEndedWriteTakesCreditOnlyWhileItIsBeingStored"), []edit{
			{"peer/flow/path.go", "!t.hasParts && !t.isClosed", "!t.hasParts && (!t.isClosed || m.requestCount > 0)"},
		}},
		{"writes to slow disks take the whole upload budget", detectByTest("peer/flow", "TestWritesToSlowDisksLeaveUploadBudgetToOtherGroups"), []edit{
			{"peer/flow/path.go", "l.heldBytes > sharedBudgetBytes", "false"},
		}},
		{"a member with a full queue counts as down", detectByTest("protocol/coordinator", "TestMemberWithAFullQueueIsResponsive"), []edit{
			{"protocol/coordinator/write.go", " + a.countStatus(wire.StatusBusy)", ""},
		}},
		{"a large write is repeated behind its own copies", detectByTest("testing/sim", "TestLargeWriteIsNotRepeatedWhileAQuorumIsStoringIt"), []edit{
			{"protocol/coordinator/write.go", "awaitsDisks := isLate &&", "awaitsDisks := isLate && !current.isScattered &&"},
		}},
		{"a write that awaits hung disks asks no member again", detectByTest("testing/sim", "TestWriteWithHungDisksRetriesATransientFailure"), []edit{
			{"protocol/coordinator/write.go", "view.GetMembers(current.resetTransientFailures())", "view.GetMembers(nil)"},
		}},
		{"an extended write counts a receipt twice", detectByTest("testing/sim", "TestWriteWithHungDisksRetriesATransientFailure"), []edit{
			{"protocol/coordinator/write.go", "transientStatuses := []wire.Status{", "transientStatuses := []wire.Status{wire.StatusOK, "},
			{"rules/writequorum/tally.go", " || t.HasReceipt(member) {", " {"},
			{"rules/writequorum/tally.go", "t.receiptMask |= 1 << index", "t.receiptMask = t.receiptMask<<1 | 1"},
		}},
		{"a request timeout discards the reported copy", detectByTest("protocol/coordinator", "TestReportedCopyCountsAfterItsRequestTimesOut"), []edit{
			{"protocol/coordinator/write.go", "(status == 0 || status == wire.StatusNoReply) && (position == self", "status == 0 && (position == self"},
		}},
	})
}
