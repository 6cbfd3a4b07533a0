package mutation

func init() {
	detector := detectByTest("sim", "TestWriteTimeoutDistinguishesOverloadedFromHungDisks")
	registerMutations("overloadeddisks", []mutation{
		{"overloaded disks are reported as unavailable", detector, []edit{
			{"replication/write.go", "&& pending.hasProgressingQuorum()", "&& false"},
		}},
		{"hung disks are reported as busy", detector, []edit{
			{"replication/pendingwrites.go", "backlog.progressAt > since", "since > 0"},
		}},
		{"a request timeout discards the reported copy", detectByTest("replication", "TestReportedCopyCountsAfterItsRequestTimesOut"), []edit{
			{"replication/write.go", "(status == 0 || status == wire.StatusNoReply) && (position == self", "status == 0 && (position == self"},
		}},
	})
}
