package mutation

func init() {
	byArchive, byOutage := detectByTest("storage/prunelog", "TestKeptCopyHidesNoArchivedFile"), detectByTest("storage/prunelog", "TestOutageAccusesNoNode")
	registerMutations("audit outage", []mutation{
		{"superseded copy counts as served", byArchive, []edit{{"storage/prunelog/fetch.go", "servedIDs[:len(servedIDs)-1]", "servedIDs"}}},
		{"superseded copy of equal size is not examined", byArchive, []edit{{"storage/prunelog/networklog.go", "case len(candidates) > 0 && !l.isCurrent[name]", "case false && !l.isCurrent[name]"}}},
		{"failed listing is a discarded log", byOutage, []edit{{"storage/prunelog/fetchall.go", "case remote.hasUnlistedCopy:", "case false:"}}},
		{"shortened file counts as outdated", detectByTest("storage/prunelog", "TestOwnFileThatIsShorterThanAKeptCopyIsReported"), []edit{{"storage/prunelog/networklog.go", "l.isOutdated(name, local) && ", ""}}},
		{"zeros complete a truncated entry", detectByTest("storage/store", "TestTruncationInTrailingZerosIsNoRestoredFile"), []edit{{"storage/store/salvage.go", "extent{size, maxFileSize}", "extent{size, size}"}}},
	})
}
