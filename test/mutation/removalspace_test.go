package mutation

func init() {
	const space, commit = "storage/store/compaction/removalspace.go", "protocol/prune/commit.go"
	byStore := func(name string) detector { return detectByTest("storage/store", name) }
	keepFooters := edit{"storage/store/compaction/footerdrop.go", "c.RequestFooterDrops()", ""}
	byPruner := func(name string) detector { return detectByTest("protocol/prune", name) }
	registerMutations("removalspace", []mutation{
		{"removals take the space of compactions", byPruner("TestAuditWithoutSpaceDeletesNothing"), []edit{
			{space, "return costBytes <= b.UnreservedBytes", "return true"},
			{space, "return costBytes <= max(b.UnreservedBytes, b.TotalBytes-MinCompactionBytes)", "return true"},
		}},
		{"nothing keeps or regains space for compactions", byStore("TestFullStoreFreesTheSpaceOfScatteredRecords"), []edit{
			{space, "if space.costBytes > budget.UnreservedBytes {", "if false {"},
			{space, "if !budget.allowsRemoval(r.costBytes, r.holeBytes) {", "if !budget.allowsRemoval(r.costBytes, r.holeBytes) && false {"},
			{space, "c.runtime.Now().Add(removalSpaceTimeout)", "c.runtime.Now()"},
			{"storage/store/catalog/tombstones.go", "c.isSpaceShort.Load()", "false"},
		}},
		{"a removal ignores that its space was taken", byStore("TestRemovalsWhoseSpaceWasTakenAreNotConfirmed"), []edit{
			{space, "if !budget.allowsRemoval(r.costBytes, r.holeBytes) {", "if !budget.allowsRemoval(r.costBytes, r.holeBytes) && false {"},
		}},
		{"the state takes the whole ballast", byStore("TestStateCannotTakeTheReserveOfCompactions"), []edit{
			{"platform/quota/quota.go", "ballastNames[reclaimPartCount:]", "ballastNames"},
		}},
		{"short space goes to any segment", byStore("TestShortSpaceGoesToOneSegment"), []edit{{space, "deadShares[b.Owner], deadShares[a.Owner]", "deadShares[a.Owner], deadShares[b.Owner]"}}},
		{"a blocked compaction is not reported", byStore("TestBlockedCompactionIsReportedUntilItSucceeds"), []edit{
			{"storage/store/compaction/rewriter.go", "r.recordReclaimResult(stepCompaction, err)", ""},
		}},
		{"a thin surplus is never compacted", byStore("TestThinSurplusIsPrunedOnAFullFilesystem"), []edit{{space, "editState(best).urgentWasteDivisor = divisor", ""}}},
		{"small outputs keep their padding", byStore("TestPruningOfTinyRecordsGainsSpace"), []edit{
			{"storage/store/compaction/job.go", " && paddingBytes <= leastBytes", " && leastBytes >= 0"}, {space, "editState(best).urgentWasteDivisor = divisor", ""},
		}},
		{"obsolete tombstones stay while space is short", byStore("TestShortSpaceDropsObsoleteTombstones"), []edit{
			{"storage/store/catalog/tombstones.go", "c.isSpaceShort.Load()", "false"}, {space, "editState(best).urgentWasteDivisor = divisor", ""},
		}},
		{"footers pay for no thin surplus", byStore("TestVeryThinSurplusIsPrunedWithTheSpaceOfFooters"), []edit{keepFooters}},
		{"footers replace no lost reserve", byStore("TestStoreWithoutAReserveFreesSpace"), []edit{keepFooters}},
		{"a blocked compaction drops no footer", byStore("TestStoreWithoutAReserveFreesSpace"), []edit{{"storage/store/compaction/reclaimstall.go", "step != stepRemoval || ", ""}}},
		{"a brief lack of space drops footers", byStore("TestStateCannotTakeTheReserveOfCompactions"), []edit{{"storage/store/compaction/reclaimstall.go", ">= removalSpaceTimeout", ">= 0"}}},
		{"one request drops every footer", byStore("TestRequestForFooterDropsLeavesSomeForTheNext"), []edit{{"storage/store/compaction/footerdrop.go", "totalBytes/2", "totalBytes"}}},
		{"footers are dropped without a limit", byStore("TestDroppedFootersReturnOnlyWithSpace"), []edit{{"storage/store/compaction/footerdrop.go", " || now < c.footerDrops.dueAt", ""}}},
		{"dropped footers return into the reserve", byStore("TestDroppedFootersReturnOnlyWithSpace"), []edit{{"storage/store/recovery/loader.go", "l.hasRoomForFooter(len(content.Entries))", "true"}}},
		{"a full log drops no footer", byStore("TestFullLogRequestsFurtherFooterDrops"), []edit{{space, "if !r.isLogFull {", "if true {"}}},
		{"damage without a footer is a loss", byStore("TestDamageAfterAFooterDropIsNoLoss"), []edit{
			{"storage/store/segment/damagedentries.go", "if !isIdentified {", "if !isIdentified || true {"},
		}},
		{"any gap without a footer is a damaged record", byStore("TestUnidentifiedDamageAfterAFooterDropIsALoss"), []edit{
			{"storage/store/segment/damagedentries.go", "isIdentified = key == record.Key(header[16:]) ||", "isIdentified = true ||"},
		}},
		{"an outcome is not repeated", byPruner("TestOutcomeIsLoggedOnceThereIsSpace"), []edit{{commit, "errors.Is(err, quota.ErrFull) &&", "errors.Is(err, quota.ErrFull) && false &&"}}},
	})
	registerMutations("stop", []mutation{
		{"a stop waits for the queued puts", byStore("TestStopFailsTheQueuedPuts"), []edit{{"storage/store/lane.go", "s.disk.CheckRunning()", "s.disk.CheckWritable()"}}},
		{"a stop logs no stamps", byStore("TestRestartAfterHolesVerifiesNoSegment"), []edit{{"storage/store/store.go", "s.catalog.FlushStamps()\n\t\treturn", "return"}}},
		{"the stamps of holes wait for another write", byStore("TestRestartAfterHolesVerifiesNoSegment"), []edit{{"storage/store/compaction/reclaim.go", "c.signals.Catalog.Notify()", ""}}},
		{"deletions follow the seal", byPruner("TestNoDeletionFollowsEndDeletions"), []edit{{commit, "Add(1); s.isStopping.Load()", "Add(1); false"}}},
		{"a stop ends at its first check", detectByTest("server/daemon", "TestStopWaitsForASlowDiskButNotForAHungOne"), []edit{
			{"server/daemon/stop.go", "hang > maxStopHang", "hang > 0"},
		}},
	})
}
