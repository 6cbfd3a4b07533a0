package mutation

func init() {
	registerMutations("lost gaps", []mutation{
		{"lost gap is freed without a salvage file", detectByTest("storage/store", "TestLostGapKeepsOnlyItsOwnBytes"), []edit{
			{"storage/store/recovery/salvage.go", "err != nil || sizeBytes == 0", "err != nil || sizeBytes >= 0"},
		}},
		{"unreadable gap is salvaged as zeros", detectByTest("storage/store", "TestFailedSalvageKeepsTheSegmentAndIsRetried/read error"), []edit{
			{"storage/store/recovery/salvage.go", `errors.New("a lost gap is unreadable")`, "error(nil)"},
		}},
		{"scan ignores a read error", detectByTest("storage/store", "TestUnreadableGapFailsTheScan"), []edit{
			{"storage/store/recovery/salvage.go", "parser.HasReadError && lost.Overlaps(gap)", "false"},
		}},
		{"encoding ignores a read error", detectByTest("storage/store/recovery", "TestUnreadableGapFailsTheEncoding"), []edit{
			{"storage/store/recovery/salvage.go", "if parser.HasReadError {", "if false {"},
		}},
		{"restored gap is salvaged", detectByTest("storage/store", "TestGapThatIsRestoredWhileOpenKeepsItsRecord"), []edit{
			{"storage/store/recovery/salvage.go", "len(parser.Entries) == 0", "len(parser.Entries) >= 0"},
		}},
		{"segment is unlinked without a scan of its lost data", detectByTest("storage/store", "TestUncatalogedSegmentThatIsCompletedWhileOpenKeepsItsRecords"), []edit{
			{"storage/store/compaction/reclaim.go", "c.recovery.CheckLostData(dead); err != nil", "c.recovery.CheckLostData(dead); false"},
		}},
		{"hole covers the start of a lost tail", detectByTest("storage/store", "TestHoleEndsWithTheDataOfATruncatedSegment"), []edit{
			{"storage/store/compaction/reclaim.go", "range holes.Subtract(lostTail)", "range holes.Subtract(lostTail[:0])"},
		}},
		{"lost gap keeps its segment", detectByTest("storage/store", "TestLostGapKeepsOnlyItsOwnBytes"), []edit{
			{"storage/store/compaction/reclaim.go", "c.salvageSegments()", "sched.Forever"},
		}},
		{"torn tail of version 1 is lost data", detectByTest("storage/store", "TestTornTailOfVersion1IsFreed/torn entry"), []edit{
			{"storage/store/recovery/loader.go", "l.logContent.IsUncataloged() &&", "false &&"},
		}},
		{"damaged tail of version 1 is torn", detectByTest("storage/store", "TestTornTailOfVersion1IsFreed/damaged entry"), []edit{
			{"storage/store/recovery/loader.go", " && !loaded.Cataloged.IsListed", ""},
		}},
		{"incomplete copy gets a footer", detectByTest("storage/store", "TestResumedCopyOfATruncatedSegmentIsComplete"), []edit{
			{"storage/store/recovery/loader.go", " || len(loaded.Truncated.Gaps.Lost) > 0", ""},
		}},
		{"checkpoint drops the tombstones of a truncated tail", detectByTest("storage/store", "TestCheckpointKeepsTombstonesBeyondTheEndOfAFile"), []edit{
			{"storage/store/catalog/tombstones.go", ".Add(owner.truncated.Tombstones...)", ""},
		}},
		{"footer of a file that was put back is trusted", detectByTest("storage/store", "TestFileThatIsPutBackListsNoRemovedRecord"), []edit{
			{"storage/store/catalog/logformat.go", " || c.isComplete && !c.catalog[owner].IsListed", ""},
		}},
	})
}
