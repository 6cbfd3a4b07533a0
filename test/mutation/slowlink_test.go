package mutation

func init() {
	registerMutations("slowlink", []mutation{
		{"large reads overlap whatever the link's rate", detectByTest("peer/flow", "TestLargeTransfersOnASlowLinkEndBeforeTheirDeadlines"), []edit{
			{"peer/flow/window.go", "if w.hasRecentMeasurement(now)", "if false"},
		}},
		{"a read without parts on a full downlink is unavailable", detectByTest("testing/sim", "TestLargeReadWithoutPartsOnAFullDownlinkIsBusy"), []edit{
			{"protocol/coordinator/download.go", " || s.downlink.GetState().IsSaturated", ""},
		}},
		{"reads use parallel connections on a slow downlink", detectByTest("testing/sim", "TestReadsUseNoParallelConnectionsOnASlowDownlink"), []edit{
			{"protocol/coordinator/download.go", "link.IsMeasured &&", "false &&"},
		}},
		{"a failed read counts itself as load", detectByTest("testing/sim", "TestLargeReadDoesNotSaturateTheDownlinkByItself"), []edit{
			{"peer/flow/link.go", "w.isDelivering(now) && w.hasQueue()", "w.inFlightBytes > 0"},
		}},
	})
}
