package mutation

func init() {
	registerMutations("slowlink", []mutation{
		{"large reads overlap whatever the link's rate", detectByTest("stripe", "TestLargeTransfersOnASlowLinkEndBeforeTheirDeadlines"), []edit{
			{"stripe/link.go", "q.runtime.Now() < q.rateExpiresAt", "false"},
		}},
		{"a read without parts on a full downlink is unavailable", detectByTest("sim", "TestLargeReadWithoutPartsOnAFullDownlinkIsBusy"), []edit{
			{"replication/download.go", " || s.downlink.IsSaturated()", ""},
		}},
	})
}
