package mutation

func init() {
	byArchive, byOutage := detectByTest("prunelog", "TestKeptCopyHidesNoArchivedFile"), detectByTest("prunelog", "TestOutageAccusesNoNode")
	registerMutations("audit outage", []mutation{
		{"superseded copy counts as served", byArchive, []edit{{"prunelog/fetch.go", "servedIDs[:len(servedIDs)-1]", "servedIDs"}}},
		{"superseded copy of equal size is not examined", byArchive, []edit{{"prunelog/networklog.go", "case len(candidates) > 0 && !l.isCurrent[name]", "case false && !l.isCurrent[name]"}}},
		{"failed listing is a discarded log", byOutage, []edit{{"prunelog/fetchall.go", "case remote.hasUnlistedCopy:", "case false:"}}},
		{"shortened file counts as outdated", detectByTest("prunelog", "TestOwnFileThatIsShorterThanAKeptCopyIsReported"), []edit{{"prunelog/networklog.go", "l.isOutdated(name, local) && ", ""}}},
		{"zeros complete a truncated entry", detectByTest("store", "TestTruncationInTrailingZerosIsNoRestoredFile"), []edit{{"store/salvage.go", "extent{size, maxFileSize}", "extent{size, size}"}}},
	})
}
