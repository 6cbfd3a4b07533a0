package mutation

func init() {
	const uncatalogedTest = "TestUncatalogedSegmentThatIsCompletedWhileOpenKeepsItsRecords"
	registerMutations("lost gaps", []mutation{
		{"uncataloged tail is not scanned", detectByTest("store", uncatalogedTest), []edit{{"store/salvage.go", "lost.add(tail...)", "lost.add(tail[:0]...)"}}},
		{"hole covers an uncataloged tail", detectByTest("store", uncatalogedTest), []edit{{"store/reclaim.go", "target.mayBeTruncated && ", "false && "}}},
		{"leaver ignores a completed segment", detectByTest("sim", "TestLeaverHandsOverARestoredSegment/truncated"), []edit{{"node/leave.go", "n.store.CheckRestoredData() == nil", "true"}}},
		{"leaver ignores an unknown segment", detectByTest("sim", "TestLeaverHandsOverARestoredSegment/missing"), []edit{{"store/salvage.go", "s.hasUnknownSegment.Load() || ", ""}}},
	})
}
