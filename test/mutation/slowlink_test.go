package mutation

func init() {
	registerMutations("slowlink", []mutation{
		{"large reads overlap whatever the link's rate", detectByTest("peer/stripe", "TestLargeTransfersOnASlowLinkEndBeforeTheirDeadlines"), []edit{
			{"peer/stripe/link.go", "if q.runtime.Now() < q.rateExpiresAt", "if false"},
		}},
		{"a read without parts on a full downlink is unavailable", detectByTest("testing/sim", "TestLargeReadWithoutPartsOnAFullDownlinkIsBusy"), []edit{
			{"protocol/replication/download.go", " || s.downlink.IsSaturated()", ""},
		}},
		{"reads use parallel connections on a slow downlink", detectByTest("testing/sim", "TestReadsUseNoParallelConnectionsOnASlowDownlink"), []edit{
			{"protocol/replication/download.go", "s.downlink.IsMeasuredBelow(minParallelDownlinkRate)", "false"},
		}},
		{"a failed read counts itself as load", detectByTest("testing/sim", "TestLargeReadDoesNotSaturateTheDownlinkByItself"), []edit{
			{"protocol/replication/download.go", "link.Release() // Its own", "// Its own"},
		}},
	})
}
