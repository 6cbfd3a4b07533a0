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
		{"count is not saved", restarts, []edit{{entry, "if changedBytes == 0 {", "if true {"}}},
		{"stored record is charged", restarts, []edit{{entry, "!isStored[item.Key] && ", "isStored != nil && "}}},
		{"restarted holder forgets announcements", modified, []edit{{holder, "h.excesses.fetchOnce()", ""}}},
		{"every copy is charged", honest, []edit{{sample, "copyCount++", ""}}},
		{"hand-off is charged", honest, []edit{{sample, "if !isNew {", "if !isNew && false {"}}},
		{"one reporter counts without limit", falseSamples, []edit{{tally, "min(weight, t.AllowanceBytes)", "weight"}}},
		{"one verdict suffices", quorum, []edit{{excess, "len(isSigner) >= quorum.OverOneThird(len(panel))", "len(isSigner) > 0"}}},
	})
}
