package mutation

func init() {
	registerMutations("saturation", []mutation{
		{"unbounded hedges", detectByTest("testing/sim", "TestSaturatedLink"), []edit{
			{"protocol/coordinator/read.go", "r.isListed || ticket.TryRepeat()", "true"},
		}},
		{"reads from hung members hold the downlink", detectByTest("testing/sim", "TestSlowMembersDoNotLookLikeAFullLink/hung disks in many groups"), []edit{
			{"peer/flow/link.go", "oldest.sent.number > l.window.arrivedNumber", "true"},
		}},
		{"a burst overtakes itself", detectByTest("testing/sim", "TestSaturatedLink"), []edit{
			{"peer/flow/link.go", "oldest.sent.number > l.window.arrivedNumber || ", ""},
		}},
		{"a long round trip counts as a queue on a path", detectByTest("testing/sim", "TestSlowMembersDoNotLookLikeAFullLink/slow fifth receipt"), []edit{
			{"peer/flow/path.go", "p.window.updateBaseLatency(now.Sub(m.sent.sentAt))", "0"},
		}},
		{"write retried behind its own copies", detectByTest("testing/sim", "TestSaturatedLink"), []edit{
			{"protocol/coordinator/write.go", "current.queuedDeadline = deadline", "current.queuedDeadline = 0"},
		}},
	})
}
