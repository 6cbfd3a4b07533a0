package mutation

func init() {
	const uncatalogedTest = "TestUncatalogedSegmentThatIsCompletedWhileOpenKeepsItsRecords"
	registerMutations("lost gaps", []mutation{
		{"uncataloged tail is not scanned", detectByTest("storage/store", uncatalogedTest), []edit{{"storage/store/recovery/salvage.go", "lost.Add(tail...)", "lost.Add(tail[:0]...)"}}},
		{"hole covers an uncataloged tail", detectByTest("storage/store", uncatalogedTest), []edit{{"storage/store/compaction/reclaim.go", "target.MayBeTruncated() && ", "false && "}}},
		{"leaver ignores a completed segment", detectByTest("testing/sim", "TestLeaverHandsOverARestoredSegment/truncated"), []edit{{"server/node/leave.go", "n.store.CheckRestoredData() == nil", "true"}}},
		{"leaver ignores an unknown segment", detectByTest("testing/sim", "TestLeaverHandsOverARestoredSegment/missing"), []edit{{"storage/store/recovery/salvage.go", "r.hasUnknownSegment.Load() || ", ""}}},
	})
}
