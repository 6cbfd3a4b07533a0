package mutation

func init() {
	const schedule, reads = "peer/stripe/schedule.go", "protocol/coordinator/read.go"
	registerMutations("readtail", []mutation{
		{"a new connection gets a whole window", detectByTest("peer/stripe", "TestNewConnectionsGetFewParts"), []edit{{schedule, "case !s.followsSlowStart:", "case true:"}}},
		{"an overtaken silent peer keeps its parts", detectByTest("peer/stripe", "TestSilentPeerIsLateOnceItIsOvertaken"), []edit{{schedule, "s.reorderMargin > 0 &&", "false &&"}}},
		{"a holder that did not answer gets parts", detectByTest("testing/sim", "TestHolderThatDidNotAnswerTheReadGetsNoParts"), []edit{
			{"protocol/coordinator/download.go", "moveToEnd(others, r.fanout.ListPending())", "moveToEnd(others, nil)"},
		}},
		{"an overtaken read waits for the queue", detectByTest("testing/sim", "TestLatePingsDoNotPostponeAHedge/other reads overtake it"), []edit{
			{reads, " && !ticket.IsOvertaken()", ""},
		}},
		{"reads in a large network dial parallel connections", detectByTest("testing/sim", "TestReadInALargeNetworkDialsNoParallelConnection"), []edit{
			{"protocol/coordinator/partsize.go", " || view.Ring.Len() > forwardingMemberCount", ""},
		}},
	})
}
