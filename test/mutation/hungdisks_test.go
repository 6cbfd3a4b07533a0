package mutation

func init() {
	registerMutations("hungdisks", []mutation{
		{"a receipt leaves the write in its member's backlog", detectByTest("testing/sim", "TestHungDisksDelayNoWriteToAnotherGroup"), []edit{
			{"protocol/replication/pendingwrites.go", "w.addReceiptLocked(member)", "_ = member"},
		}},
		{"a write waits for members without progress", detectByTest("protocol/replication", "TestPendingWriteWaitsOnlyForItsOwnQuorum"), []edit{
			{"protocol/replication/pendingwrites.go", "now.Sub(b.progressAt) < retryTimeout &&", ""},
		}},
		{"a large read holds the downlink during a disk read", detectByTest("testing/sim", "TestLargeReadsFromSlowDisks/idle links"), []edit{
			{"protocol/replication/download.go", "SetSuspended: link.SetSuspended,", ""},
		}},
		{"suspended large reads make room beyond the measured rate", detectByTest("testing/sim", "TestLargeReadsFromSlowDisks"), []edit{
			{"protocol/replication/service.go", "s.downlink.HasLargeTransfers = true", ""},
		}},
		{"reads from hung disks count as queued on the link", detectByTest("testing/sim", "TestLargeReadsAvoidHungDisks"), []edit{
			{"peer/stripe/link.go", "queuedBytes -= q.suspendedBytes", ""},
		}},
	})
}
