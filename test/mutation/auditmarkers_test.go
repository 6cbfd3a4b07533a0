package mutation

func init() {
	byMarker, byUnmarked := detectByTest("prunelog", "TestLeaverWithOnlyAMarkerNeedsAKeptLog"), detectByTest("prunelog", "TestDepartedNodeInMirrorWithoutMarkers")
	byManifest := detectByTest("logkeeper", "TestManifestIsReplacedOnlyByOneThatIncludesIt")
	registerMutations("audit markers", []mutation{
		{"node with only a marker is ignored", byMarker, []edit{{"prunelog/fetchall.go", "positions = slices.AppendSeq(positions, maps.Keys(m.markers))", ""}}},
		{"silent member gets no marker", byMarker, []edit{{"prunelog/fetchall.go", "copies[position] = nil", "delete(copies, position)"}}},
		{"copy from before the leave gets a notice", byUnmarked, []edit{{"prunelog/marker.go", "countNearerDeletions(parties) > 0", "countNearerDeletions(parties) >= 0"}}},
		{"fetch of one node writes no marker", detectByTest("prunelog", "TestFetchOfOneNodeMarksItsLogAsPending"), []edit{{"prunelog/fetch.go", "len(m.markers[position]) == 0", "false"}}},
		{"empty log is not handed over", detectByTest("sim", "TestLeaverWithoutDeletionsHandsOverAManifest"), []edit{{"logkeeper/handover.go", "isEmpty && log != nil && expected.Incarnation == nil", "isEmpty"}}},
		{"earlier leave replaces a manifest", byManifest, []edit{{"logkeeper/manifest.go", "*offer.Incarnation < *earlier.Incarnation", "false"}}},
		{"smaller file replaces a manifest", detectByTest("logkeeper", "TestOversizedLogLeavesOnlyItsManifest"), []edit{{"logkeeper/manifest.go", "offered[file.Name].Size <= file.Size", "false"}}},
	})
}
