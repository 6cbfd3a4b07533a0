package mutation

func init() {
	byMarker := detectByTest("cli/logaudit", "TestLeaverWithOnlyAMarkerNeedsAKeptLog")
	byManifest := detectByTest("server/logkeeper", "TestManifestIsReplacedOnlyByOneThatIncludesIt")
	registerMutations("audit markers", []mutation{
		{"node with only a marker is ignored", byMarker, []edit{{"cli/logaudit/fetchall.go", "positions = slices.AppendSeq(positions, maps.Keys(m.markers))", ""}}},
		{"silent member gets no marker", byMarker, []edit{{"cli/logaudit/fetchall.go", "copies[position] = nil", "delete(copies, position)"}}},
		{"fetch of one node writes no marker", detectByTest("cli/logaudit", "TestFetchOfOneNodeMarksItsLogAsPending"), []edit{{"cli/logaudit/fetch.go", "len(m.markers[position]) == 0", "false"}}},
		{"empty log is not handed over", detectByTest("testing/sim", "TestLeaverWithoutDeletionsHandsOverAManifest"), []edit{{"server/logkeeper/handover.go", "isEmpty && log != nil && expected.Incarnation == nil", "isEmpty"}}},
		{"earlier leave replaces a manifest", byManifest, []edit{{"server/logkeeper/manifest.go", "*offer.Incarnation < *earlier.Incarnation", "false"}}},
		{"smaller file replaces a manifest", detectByTest("server/logkeeper", "TestOversizedLogLeavesOnlyItsManifest"), []edit{{"server/logkeeper/manifest.go", "offered[file.Name].Size <= file.Size", "false"}}},
	})
}
