package mutation

func init() {
	byArchive, byOutage := detectByTest("cli/logaudit", "TestKeptCopyHidesNoArchivedFile"), detectByTest("cli/logaudit", "TestOutageAccusesNoNode")
	registerMutations("audit outage", []mutation{
		{"superseded copy counts as served", byArchive, []edit{{"cli/logaudit/fetch.go", "servedIDs[:len(servedIDs)-1]", "servedIDs"}}},
		{"superseded copy of equal size is not examined", byArchive, []edit{{"cli/logaudit/assembledlog.go", "case len(candidates) > 0 && !l.isCurrent[name]", "case false && !l.isCurrent[name]"}}},
		{"failed listing is a discarded log", byOutage, []edit{{"cli/logaudit/fetchall.go", "case remote.hasUnlistedCopy:", "case false:"}}},
		{"shortened file counts as outdated", detectByTest("cli/logaudit", "TestOwnFileThatIsShorterThanAKeptCopyIsReported"), []edit{{"cli/logaudit/assembledlog.go", "l.isOutdated(name, local) && ", ""}}},
		{"zeros complete a truncated entry", detectByTest("storage/store", "TestTruncationInTrailingZerosIsNoRestoredFile"), []edit{{"storage/store/recovery/salvage.go", "segment.Extent{Start: size, End: segment.MaxFileSize}", "segment.Extent{Start: size, End: size}"}}},
	})
}
