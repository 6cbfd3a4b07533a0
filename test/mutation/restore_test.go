package mutation

func init() {
	const propertyTest = "TestRestoredFilesKeepEveryRecord"
	registerMutations("restored files", []mutation{
		{"checkpoint writes tombstones for torn gaps", detectByTest("storage/store", "TestTornGapYieldsNoTombstone"), []edit{
			{"storage/store/tombstones.go", ".subtract(owner.gaps.getExtents())", ""},
		}},
		{"gap record is a tombstone", detectByTest("storage/store", "TestSparseCopyYieldsNoTombstone"), []edit{
			{"storage/store/gaps.go", "logLostGap", "logTombstone"},
		}},
		{"lost data is freed", detectByTest("storage/store", "TestSparseCopyYieldsNoTombstone"), []edit{
			{"storage/store/recover.go", "content.dead.subtract(loaded.gaps.lost)", "content.dead"},
		}},
		{"lost tail is truncated", detectByTest("storage/store", propertyTest), []edit{
			{"storage/store/gaps.go", "len(lost) > 0 &&", "false &&"},
		}},
		{"gaps are torn without a catalog", detectByTest("storage/store", propertyTest), []edit{
			{"storage/store/gaps.go", "; !hasKnownLoss {", "; true {"},
		}},
		{"kept duplicate stays under a lost tombstone", detectByTest("storage/store", propertyTest), []edit{
			{"storage/store/recover.go", "s.moveResolvedCopies(resolved)", "_ = resolved"},
		}},
		{"lost gaps are logged late", detectByTest("storage/store", "TestUnpunchedTombstonesHideNoKnownHole"), []edit{
			{"storage/store/gaps.go", ".lost)) > 0", ".lost)) < 0"},
		}},
		{"footer of an incomplete file is cached", detectByTest("storage/store", "TestCachedFooterHidesNoRestoredEntry"), []edit{
			{"storage/store/footers.go", "if g.cataloged.isRecovered {", "if false {"},
		}},
	})
}
