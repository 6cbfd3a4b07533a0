package mutation

func init() {
	registerMutations("lost gaps", []mutation{
		{"lost gap is freed without a salvage file", detectByTest("storage/store", "TestLostGapKeepsOnlyItsOwnBytes"), []edit{
			{"storage/store/salvage.go", "err != nil || sizeBytes == 0", "err != nil || sizeBytes >= 0"},
		}},
		{"unreadable gap is salvaged as zeros", detectByTest("storage/store", "TestFailedSalvageKeepsTheSegmentAndIsRetried/read error"), []edit{
			{"storage/store/salvage.go", `errors.New("a lost gap is unreadable")`, "error(nil)"},
		}},
		{"scan ignores a read error", detectByTest("storage/store", "TestUnreadableGapFailsTheScan"), []edit{
			{"storage/store/salvage.go", "parser.hasReadError && lost.overlaps(gap)", "false"},
		}},
		{"encoding ignores a read error", detectByTest("storage/store", "TestUnreadableGapFailsTheEncoding"), []edit{
			{"storage/store/salvage.go", "if parser.hasReadError {", "if false {"},
		}},
		{"restored gap is salvaged", detectByTest("storage/store", "TestGapThatIsRestoredWhileOpenKeepsItsRecord"), []edit{
			{"storage/store/salvage.go", "len(parser.entries) == 0", "len(parser.entries) >= 0"},
		}},
		{"segment is unlinked without a scan of its lost data", detectByTest("storage/store", "TestUncatalogedSegmentThatIsCompletedWhileOpenKeepsItsRecords"), []edit{
			{"storage/store/reclaim.go", "c.recovery.checkLostData(dead); err != nil", "c.recovery.checkLostData(dead); false"},
		}},
		{"hole covers the start of a lost tail", detectByTest("storage/store", "TestHoleEndsWithTheDataOfATruncatedSegment"), []edit{
			{"storage/store/reclaim.go", "range holes.subtract(lostTail)", "range holes.subtract(lostTail[:0])"},
		}},
		{"lost gap keeps its segment", detectByTest("storage/store", "TestLostGapKeepsOnlyItsOwnBytes"), []edit{
			{"storage/store/reclaim.go", "c.salvageSegments()", "sched.Forever"},
		}},
		{"torn tail of version 1 is lost data", detectByTest("storage/store", "TestTornTailOfVersion1IsFreed/torn entry"), []edit{
			{"storage/store/loader.go", "l.logContent.isUncataloged &&", "false &&"},
		}},
		{"damaged tail of version 1 is torn", detectByTest("storage/store", "TestTornTailOfVersion1IsFreed/damaged entry"), []edit{
			{"storage/store/loader.go", " && !loaded.cataloged.isListed", ""},
		}},
		{"incomplete copy gets a footer", detectByTest("storage/store", "TestResumedCopyOfATruncatedSegmentIsComplete"), []edit{
			{"storage/store/loader.go", " || len(loaded.truncated.gaps.lost) > 0", ""},
		}},
		{"checkpoint drops the tombstones of a truncated tail", detectByTest("storage/store", "TestCheckpointKeepsTombstonesBeyondTheEndOfAFile"), []edit{
			{"storage/store/tombstones.go", ".add(owner.truncated.tombstones...)", ""},
		}},
		{"footer of a file that was put back is trusted", detectByTest("storage/store", "TestFileThatIsPutBackListsNoRemovedRecord"), []edit{
			{"storage/store/logformat.go", " || c.isComplete && !c.catalog[owner].isListed", ""},
		}},
	})
}
