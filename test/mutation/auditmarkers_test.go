package mutation

func init() {
	byMarker, byUnmarked := detectByTest("storage/prunelog", "TestLeaverWithOnlyAMarkerNeedsAKeptLog"), detectByTest("storage/prunelog", "TestDepartedNodeInMirrorWithoutMarkers")
	byManifest := detectByTest("server/logkeeper", "TestManifestIsReplacedOnlyByOneThatIncludesIt")
	registerMutations("audit markers", []mutation{
		{"node with only a marker is ignored", byMarker, []edit{{"storage/prunelog/fetchall.go", "positions = slices.AppendSeq(positions, maps.Keys(m.markers))", ""}}},
		{"silent member gets no marker", byMarker, []edit{{"storage/prunelog/fetchall.go", "copies[position] = nil", "delete(copies, position)"}}},
		{"copy from before the leave gets a notice", byUnmarked, []edit{{"storage/prunelog/marker.go", "countNearerDeletions(parties) > 0", "countNearerDeletions(parties) >= 0"}}},
		{"fetch of one node writes no marker", detectByTest("storage/prunelog", "TestFetchOfOneNodeMarksItsLogAsPending"), []edit{{"storage/prunelog/fetch.go", "len(m.markers[position]) == 0", "false"}}},
		{"empty log is not handed over", detectByTest("testing/sim", "TestLeaverWithoutDeletionsHandsOverAManifest"), []edit{{"server/logkeeper/handover.go", "isEmpty && log != nil && expected.Incarnation == nil", "isEmpty"}}},
		{"earlier leave replaces a manifest", byManifest, []edit{{"server/logkeeper/manifest.go", "*offer.Incarnation < *earlier.Incarnation", "false"}}},
		{"smaller file replaces a manifest", detectByTest("server/logkeeper", "TestOversizedLogLeavesOnlyItsManifest"), []edit{{"server/logkeeper/manifest.go", "offered[file.Name].Size <= file.Size", "false"}}},
	})
}
