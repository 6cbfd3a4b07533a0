package mutation

func init() {
	const batches = "protocol/coordinator/readbatch.go"
	registerMutations("slowuplinks", []mutation{
		{"only the hedged peer is late", detectByTest("peer/stripe", "TestOneHedgeShowsThatAllSilentPeersAreLate"), []edit{
			{"peer/stripe/schedule.go", "isOvertaken(peer) || peer.replyCount == 0", "isOvertaken(peer) || false"},
		}},
		{"a slow relay gets the next upload too", detectByTest("testing/sim", "TestTwoSlowUplinksDoNotDelayLargeUploads"), []edit{
			{"protocol/coordinator/scatter.go", "relays = s.omitLateRelays(relays)", ""},
		}},
		{"a batch read has no hedge", detectByTest("testing/sim", "TestSlowUplinkDoesNotDelayABatchRead"), []edit{{batches, "hedgeKeyCount: 1,", ""}}},
		{"hedges go on behind a slow downlink", detectByTest("testing/sim", "TestBatchHedgeAddsOneRecordToASlowDownlink"), []edit{{batches, "b.hedgeKeyCount = 0\n", "\n"}}},
	})
}
