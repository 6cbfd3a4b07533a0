package mutation

func init() {
	registerMutations("lost gaps", []mutation{
		{"lost gap is freed without a salvage file", detectByTest("store", "TestLostGapKeepsOnlyItsOwnBytes"), []edit{
			{"store/salvage.go", "err != nil || sizeBytes == 0", "err != nil || sizeBytes >= 0"},
		}},
		{"unreadable gap is salvaged as zeros", detectByTest("store", "TestFailedSalvageKeepsTheSegmentAndIsRetried/read error"), []edit{
			{"store/salvage.go", `errors.New("a lost gap is unreadable")`, "error(nil)"},
		}},
		{"scan ignores a read error", detectByTest("store", "TestUnreadableGapFailsBothScanAndEncoding"), []edit{
			{"store/salvage.go", "parser.hasReadError && lost.overlaps(gap)", "false"},
		}},
		{"encoding ignores a read error", detectByTest("store", "TestUnreadableGapFailsBothScanAndEncoding"), []edit{
			{"store/salvage.go", "if parser.hasReadError {", "if false {"},
		}},
		{"restored gap is salvaged", detectByTest("store", "TestGapThatIsRestoredWhileOpenKeepsItsRecord"), []edit{
			{"store/salvage.go", "len(parser.entries) == 0", "len(parser.entries) >= 0"},
		}},
		{"segment is unlinked without a scan of its lost data", detectByTest("store", "TestUncatalogedSegmentThatIsCompletedWhileOpenKeepsItsRecords"), []edit{
			{"store/reclaim.go", "s.checkLostData(dead); err != nil", "s.checkLostData(dead); false"},
		}},
		{"hole covers the start of a lost tail", detectByTest("store", "TestHoleEndsWithTheDataOfATruncatedSegment"), []edit{
			{"store/reclaim.go", "range holes.subtract(lostTail)", "range holes.subtract(lostTail[:0])"},
		}},
		{"lost gap keeps its segment", detectByTest("store", "TestLostGapKeepsOnlyItsOwnBytes"), []edit{
			{"store/reclaim.go", "s.salvageSegments()", "sched.Forever"},
		}},
		{"torn tail of version 1 is lost data", detectByTest("store", "TestTornTailOfVersion1IsFreed/torn entry"), []edit{
			{"store/gaps.go", "l.logContent.isUncataloged &&", "false &&"},
		}},
		{"damaged tail of version 1 is torn", detectByTest("store", "TestTornTailOfVersion1IsFreed/damaged entry"), []edit{
			{"store/gaps.go", " && !loaded.cataloged.isListed", ""},
		}},
		{"incomplete copy gets a footer", detectByTest("store", "TestResumedCopyOfATruncatedSegmentIsComplete"), []edit{
			{"store/recover.go", " || len(loaded.truncated.gaps.lost) > 0", ""},
		}},
		{"checkpoint drops the tombstones of a truncated tail", detectByTest("store", "TestCheckpointKeepsTombstonesBeyondTheEndOfAFile"), []edit{
			{"store/tombstones.go", ".add(owner.truncated.tombstones...)", ""},
		}},
		{"footer of a file that was put back is trusted", detectByTest("store", "TestFileThatIsPutBackListsNoRemovedRecord"), []edit{
			{"store/format.go", " || c.isComplete && !c.catalog[owner].isListed", ""},
		}},
	})
}
