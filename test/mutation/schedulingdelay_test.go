package mutation

func init() {
	const downlink, reads = "peer/flow/downlink.go", "protocol/coordinator/read.go"
	allSizes, window := detectByTest("testing/sim", "TestReadsOfAllSizesOutlastASchedulingDelay"), detectByTest("peer/flow", "TestInitialWindowOfADownlink")
	registerMutations("schedulingdelay", []mutation{
		{"scheduling delay counts as a queue", detectByTest("peer/flow", "TestOnlyADelayThatTimersDoNotShareRefusesReplies"), []edit{
			{downlink, "float64(latency) * m.getLateShare(now)", "0"},
		}},
		{"the first requests of a read are shed", allSizes, []edit{{reads, "unshedRequestCount = quorum.MaxMissing + 1", "unshedRequestCount = 0"}}},
		{"a late task sends one burst of parts", allSizes, []edit{{"peer/stripe/schedule.go", "-s.schedulingDelay)", ")"}}},
		{"reads are not shed while leases lapse", detectByTest("testing/sim", "TestOverloadEndsWhileClientsGoOn"), []edit{
			{reads, " && r.service.isLeaseRenewedOnTime()", ""},
		}},
		{"a prompt reply leaves the congestion", window, []edit{{downlink, "congestion = min(congestion, l.minLatency.getMinimum(now))", ""}}},
		{"small replies make queued ones look overtaken", detectByTest("testing/sim", "TestReadBurstAfterSmallReadsIsRefusedEarly"), []edit{
			{"peer/flow/link.go", "if isQueued {", "if isQueued && false {"},
		}},
		{"a first request is charged less than its largest reply", detectByTest("testing/sim", "TestSmallReadsDoNotWidenTheInitialWindow"), []edit{
			{reads, "AdmitMessage(replica.SmallRecordSize,", "AdmitMessage(20<<10,"},
		}},
	})
}
