package mutation

func init() {
	const test = "TestLatencyIsNotMeasuredAsAFullLink/"
	registerMutations("slowdisks", []mutation{
		{"a write holds the uplink during fsync", detectByTest("testing/sim", test+"fsync of 500ms"), []edit{
			{"protocol/coordinator/write.go", "fanout.SendWithInterimReply(", "fanout.Send("},
		}},
		{"a write is repeated during fsync", detectByTest("testing/sim", test+"fsync of 2.5s"), []edit{
			{"protocol/coordinator/write.go", "awaitsDisks := isLate &&", "awaitsDisks := false &&"},
		}},
		{"a forwarded write holds the uplink during fsync", detectByTest("testing/sim", test+"forwarded writes"), []edit{
			{"protocol/coordinator/forward.go", "ticket.Complete() // The forwarder", "// The forwarder"},
		}},
		{"a read holds the downlink during a disk read", detectByTest("testing/sim", test+"slow reads"), []edit{
			{"protocol/coordinator/read.go", "request.OnSlowHandler = onSlowHandler", "_ = onSlowHandler"},
		}},
	})
}
