package mutation

func init() {
	const cacheTest = "TestPageCacheHidesNoBadBlock/"
	registerMutations("store", []mutation{
		{"proof from the page cache", detectByTest("storage/store", cacheTest+"proof"), []edit{
			{"storage/store/batch.go", "s.compactor.RecordTransfer()\n\ts.readChunks(keys, segment.CheckDevice,", "s.readChunks(keys, segment.CheckPath,"},
		}},
		{"confirmation from the page cache", detectByTest("storage/store", "TestPageCacheHidesNoBadBlockFromAConfirmation"), []edit{
			{"storage/store/batch.go", "{\n\ts.readChunks(keys, segment.CheckDevice,", "{\n\ts.readChunks(keys, segment.CheckPath,"},
		}},
		{"a sort runs beside small proofs", detectByTest("storage/store", "TestSortPausesForSmallProofsButNotForReceipts"), []edit{
			{"storage/store/batch.go", "s.compactor.RecordTransfer()\n\ts.readChunks(", "s.readChunks("},
		}},
		{"duplicate receipt from the page cache", detectByTest("storage/store", cacheTest+"duplicate receipt"), []edit{
			{"storage/store/put.go", "segment.CheckDevice", "segment.CheckPath"},
		}},
		{"scrub from the page cache", detectByTest("storage/store", cacheTest+"scrub"), []edit{
			{"storage/store/verify.go", "small, segment.CheckDevice", "small, segment.CheckPath"},
		}},
		{"completion before the catalog entry", detectByTest("testing/sim", "TestCompletionWaitsForTheCatalog"), []edit{
			{"protocol/replication/comparison/completion.go", "return s.Store.FlushCatalogFor(finished.Keys)", "return nil"},
		}},
		{"record after the cataloged end counts as cataloged", detectByTest("storage/store", "TestFlushCatalogForWritesOnlyForItsKeys"), []edit{
			{"storage/store/catalog/catalog.go", " && entry.GetExtent().End <= cataloged.DataEnd", ""},
		}},
		{"damaged entry passes as torn", detectByTest("storage/store", "TestDamageAfterTheCatalogedEndIsALoss"), []edit{
			{"storage/store/segment/torn.go", "if isDamaged {", "if false && isDamaged {"},
		}},
		{"departure with an unreadable last copy", detectByTest("testing/sim", "TestLeaverKeepsUnreadableLastCopy"), []edit{
			{"server/node/coverage.go", "errors.Is(err, api.ErrNotFound)", "errors.Is(err, api.ErrNotFound) || true"},
		}},
		{"segment that does not open is no loss", detectByTest("storage/store", "TestSegmentThatDoesNotOpenIsUnreadable"), []edit{
			{"storage/store/recovery/loader.go", `l.catalog.AddLoss(loaded.Name + " cannot be opened: " + cause.Error())`, ""},
		}},
		{"unreadable footer may hold entries", detectByTest("storage/store", "TestUnreadableFooterCostsOnlyAScan"), []edit{
			{"storage/store/recovery/loader.go", "!isSealed && cataloged.IsSealed", "false && cataloged.IsSealed"},
		}},
		{"damaged byte in the log is not corrected", detectByTest("storage/store", "TestDamagedByteInTombstoneLogIsNoLoss"), []edit{
			{"storage/store/catalog/correction.go", "maxCorrectionCount = 256", "maxCorrectionCount = 0"},
		}},
		{"assembled records wait without a limit", detectByTest("testing/sim", "TestScatteredWritesBehindASlowDiskAreBounded"), []edit{
			{"peer/flow/backlog.go", "isHung || isLate || w.inFlightBytes+byteCount > maxBacklogBytes", "isHung && isLate && false"},
		}},
		{"local requests wait without a limit", detectByTest("peer/rpc", "TestRequestsToTheLocalNodeAreBounded"), []edit{
			{"peer/rpc/local.go", "!usage.reserve(len(request.Body))", "false"},
		}},
		{"footer is trusted over holes", detectByTest("storage/store", "TestSparseCopyYieldsNoTombstone"), []edit{
			{"storage/store/recovery/loader.go", "content.HasUnexplainedHoles(info)", "false"},
		}},
		{"no verification of a large copy", detectByTest("storage/store", "TestLargeCopiedStoreCountsOnlyVerifiedRecords"), []edit{
			{"storage/store/store.go", "s.tasks.Go(s.recovery.RunVerifier)", ""},
		}},
		{"truncation without the reserve", detectByTest("storage/store", "TestRecoveryTruncatesWithTheReserve"), []edit{
			{"storage/store/disk/disk.go", "d.account.RetryToReclaim(func() error { return file.Truncate(size) })", "file.Truncate(size)"},
		}},
		{"cataloged end cuts off a file that was put back", detectByTest("storage/store", "TestSegmentThatIsPutBackKeepsItsRecords"), []edit{
			{"storage/store/recovery/loader.go", " && l.parser.IsEndOfEntries(cataloged.DataEnd)", ""},
		}},
		{"gateway waits for its hung disk", detectByTest("testing/sim", "TestGatewayWithHungDiskReadsFromTheGroup"), []edit{
			{"protocol/replica/localread.go", "results.Pop(localReadTimeout)", "results.Pop(sched.Forever)"},
		}},
		{"bad block stops the prune log", detectByTest("storage/prunelog", "TestBadBlockStartsTheNextFile"), []edit{
			{"storage/prunelog/badblocks.go", "elapsed < badBlockTimeout", "true"},
		}},
		{"unavailable device breaks the chain", detectByTest("storage/prunelog", "TestUnreadableFileCountsAsDamagedOnlyAfterAnHour"), []edit{
			{"storage/prunelog/badblocks.go", "goodCount == 0 && elapsed < badFileTimeout", "goodCount < 0"},
		}},
	})
}
