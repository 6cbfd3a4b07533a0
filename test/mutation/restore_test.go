package mutation

func init() {
	const propertyTest = "TestRestoredFilesKeepEveryRecord"
	registerMutations("restored files", []mutation{
		{"checkpoint writes tombstones for torn gaps", detectByTest("store", "TestTornGapYieldsNoTombstone"), []edit{
			{"store/tombstones.go", ".subtract(owner.gaps.getExtents())", ""},
		}},
		{"gap record is a tombstone", detectByTest("store", "TestSparseCopyYieldsNoTombstone"), []edit{
			{"store/gaps.go", "logLostGap", "logTombstone"},
		}},
		{"lost data is freed", detectByTest("store", "TestSparseCopyYieldsNoTombstone"), []edit{
			{"store/recover.go", "content.dead.subtract(loaded.gaps.lost)", "content.dead"},
		}},
		{"lost tail is truncated", detectByTest("store", propertyTest), []edit{
			{"store/gaps.go", "len(lost) > 0 &&", "false &&"},
		}},
		{"gaps are torn without a catalog", detectByTest("store", propertyTest), []edit{
			{"store/gaps.go", "; !hasKnownLoss {", "; true {"},
		}},
		{"kept duplicate stays under a lost tombstone", detectByTest("store", propertyTest), []edit{
			{"store/recover.go", "s.moveResolvedCopies(resolved)", "_ = resolved"},
		}},
		{"lost gaps are logged late", detectByTest("store", "TestUnpunchedTombstonesHideNoKnownHole"), []edit{
			{"store/gaps.go", ".lost)) > 0", ".lost)) < 0"},
		}},
		{"footer of an incomplete file is cached", detectByTest("store", "TestCachedFooterHidesNoRestoredEntry"), []edit{
			{"store/footers.go", "if g.cataloged.isRecovered {", "if false {"},
		}},
	})
}
