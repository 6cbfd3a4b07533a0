package mutation

func init() {
	registerMutations("slowlink", []mutation{
		{"large reads overlap whatever the link's rate", detectByTest("stripe", "TestLargeTransfersOnASlowLinkEndBeforeTheirDeadlines"), []edit{
			{"stripe/link.go", "if q.runtime.Now() < q.rateExpiresAt", "if false"},
		}},
		{"a read without parts on a full downlink is unavailable", detectByTest("sim", "TestLargeReadWithoutPartsOnAFullDownlinkIsBusy"), []edit{
			{"replication/download.go", " || s.downlink.IsSaturated()", ""},
		}},
		{"reads use parallel connections on a slow downlink", detectByTest("sim", "TestReadsUseNoParallelConnectionsOnASlowDownlink"), []edit{
			{"replication/download.go", "s.downlink.IsMeasuredBelow(minParallelDownlinkRate)", "false"},
		}},
		{"a failed read counts itself as load", detectByTest("sim", "TestLargeReadDoesNotSaturateTheDownlinkByItself"), []edit{
			{"replication/download.go", "link.Release() // Its own", "// Its own"},
		}},
	})
}
