package mutation

func init() {
	const entry, holder, sample = "protocol/metering/entry.go", "protocol/metering/holder.go", "protocol/metering/sample.go"
	const excess, tally = "protocol/metering/excess.go", "rules/allowance/tally.go"
	restarts := detectByTest("protocol/metering", "TestEntryChargesOnlyNewRecordsAcrossRestarts")
	modified := detectByTest("protocol/metering", "TestModifiedNodeExceedsItsAllowanceAtMostTenfold")
	honest := detectByTest("protocol/metering", "TestHonestTransfersAreNeverRefused")
	falseSamples := detectByTest("protocol/metering", "TestFalseSamplesNeedFourReporters")
	quorum := detectByTest("protocol/metering", "TestAnnouncementNeedsOverAThirdOfThePanel")
	registerMutations("allowance", []mutation{
		{"each waiting save has its own fsync", detectByTest("protocol/metering", "TestConcurrentSavesShareAnFsync"), []edit{
			{"protocol/metering/windowfile.go", "f.savedBytes >= requiredBytes", "f.savedBytes >= max(requiredBytes, f.requestedBytes.Load())"},
		}},
		{"a failed write serves waiting saves", detectByTest("protocol/metering", "TestFailedWriteServesNoWaitingSave"), []edit{
			{"protocol/metering/windowfile.go", "if err == nil {\n\t\t\tf.savedBytes", "if true {\n\t\t\tf.savedBytes"},
		}},
		{"a list is not sampled", detectByTest("testing/sim", "TestRepairDoesNotSpreadAModifiedNodesRecords/at once"), []edit{
			{"protocol/replication/comparison/reconcile.go", "addSource = c.addSampledSource", ""},
		}},
		{"a list understates sizes", detectByTest("testing/sim", "TestRepairDoesNotSpreadAModifiedNodesRecords/understated sizes"), []edit{
			{"protocol/replication/intake/intake.go", "len(item.Data) > int(entries[index].Size)", "index < 0"},
		}},
		{"a sole source is never compared", detectByTest("testing/sim", "TestLastCopyOnASoleSourceIsRepaired"), []edit{
			{"protocol/replication/comparison/fetch.go", "isSampling := f.isSampling", "isSampling := true"},
		}},
		{"count is not saved", restarts, []edit{{entry, "if changedBytes == 0 {", "if true {"}}},
		{"stored record is charged", restarts, []edit{{entry, "isSeen[key] || reports[key].isStored", "isSeen[key]"}, {entry, "if !reports[key].isStored {\n\t\t\tcharges", "if true {\n\t\t\tcharges"}}},
		{"an incomplete member decides", detectByTest("protocol/metering", "TestSavedRecordIsNeitherChargedNorRefused"), []edit{
			{entry, "true; reports[key].hasCompleteAnswer {", "true; true {"},
		}},
		{"failed writes are unlimited", detectByTest("protocol/metering", "TestFailedWritesStayBelowTheHoldersLimit"), []edit{
			{entry, "e.failures.AddCharge(now, chargeBytes)", ""},
		}},
		{"restarted holder forgets announcements", modified, []edit{{holder, "h.excesses.fetchOnce()", ""}}},
		{"every copy is charged", honest, []edit{{sample, "copyCount++", ""}}},
		{"hand-off is charged", honest, []edit{{sample, "if !isNew {", "if !isNew && false {"}}},
		{"one reporter counts without limit", falseSamples, []edit{{tally, "min(weight, t.AllowanceBytes)", "weight"}}},
		{"one verdict suffices", quorum, []edit{{excess, "len(isSigner) >= quorum.OverOneThird(len(panel))", "len(isSigner) > 0"}}},
	})
}
