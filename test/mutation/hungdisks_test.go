package mutation

func init() {
	registerMutations("hungdisks", []mutation{
		{"a receipt leaves the write in its member's backlog", detectByTest("testing/sim", "TestHungDisksDelayNoWriteToAnotherGroup"), []edit{
			{"peer/flow/path.go", "m.hasReceipt, p.creditBytes = true,", "m.hasReceipt, p.creditBytes = false,"},
		}},
		{"a write waits for members without progress", detectByTest("peer/flow", "TestWriteWaitsOnlyForItsOwnQuorum"), []edit{
			{"peer/flow/path.go", " || now.Sub(p.owedSince) >= max(silenceTimeout, 2*p.receiptLatency)", ""},
		}},
		{"a disk read of a part counts as a queue", detectByTest("testing/sim", "TestLargeReadsFromSlowDisks/idle links"), []edit{
			{"protocol/coordinator/download.go", "request.OnSlowHandler = ticket.NewHandlerObserver()", ""},
		}},
		{"reads from hung disks count as queued on the link", detectByTest("testing/sim", "TestLargeReadsAvoidHungDisks"), []edit{
			{"peer/flow/ticket.go", "latency <= t.handlerTime+unqueuedLatency", "unqueuedLatency < 0"},
		}},
	})
}
