package mutation

func init() {
	const uncatalogedTest = "TestUncatalogedSegmentThatIsCompletedWhileOpenKeepsItsRecords"
	registerMutations("lost gaps", []mutation{
		{"uncataloged tail is not scanned", detectByTest("storage/store", uncatalogedTest), []edit{{"storage/store/salvage.go", "lost.add(tail...)", "lost.add(tail[:0]...)"}}},
		{"hole covers an uncataloged tail", detectByTest("storage/store", uncatalogedTest), []edit{{"storage/store/reclaim.go", "target.mayBeTruncated && ", "false && "}}},
		{"leaver ignores a completed segment", detectByTest("testing/sim", "TestLeaverHandsOverARestoredSegment/truncated"), []edit{{"server/node/leave.go", "n.store.CheckRestoredData() == nil", "true"}}},
		{"leaver ignores an unknown segment", detectByTest("testing/sim", "TestLeaverHandsOverARestoredSegment/missing"), []edit{{"storage/store/salvage.go", "r.hasUnknownSegment.Load() || ", ""}}},
	})
}
