package mutation

func init() {
	registerMutations("hungdisks", []mutation{
		{"a receipt leaves the write in its member's backlog", detectByTest("sim", "TestHungDisksDelayNoWriteToAnotherGroup"), []edit{
			{"replication/pendingwrites.go", "w.addReceiptLocked(member)", "_ = member"},
		}},
		{"a write waits for members without progress", detectByTest("replication", "TestPendingWriteWaitsOnlyForItsOwnQuorum"), []edit{
			{"replication/pendingwrites.go", "now.Sub(b.progressAt) < retryTimeout &&", ""},
		}},
		{"a large read holds the downlink during a disk read", detectByTest("sim", "TestLargeReadsFromSlowDisks/idle links"), []edit{
			{"replication/download.go", "SetSuspended: link.SetSuspended,", ""},
		}},
		{"suspended large reads make room beyond the measured rate", detectByTest("sim", "TestLargeReadsFromSlowDisks"), []edit{
			{"replication/service.go", "s.downlink.HasLargeTransfers = true", ""},
		}},
		{"reads from hung disks count as queued on the link", detectByTest("sim", "TestLargeReadsAvoidHungDisks"), []edit{
			{"stripe/link.go", "queuedBytes -= q.suspendedBytes", ""},
		}},
	})
}
