package mutation

func init() {
	registerMutations("hungdisks", []mutation{
		{"a receipt leaves the write in its member's backlog", detectByTest("sim", "TestHungDisksDelayNoWriteToAnotherGroup"), []edit{
			{"replication/write.go", "pending.addReceipt(reply.Peer.Position())", "_ = pending"},
		}},
		{"a write waits for members without progress", detectByTest("replication", "TestPendingWriteWaitsOnlyForItsOwnQuorum"), []edit{
			{"replication/pendingwrites.go", "now.Sub(b.progressAt) < retryTimeout &&", ""},
		}},
	})
}
