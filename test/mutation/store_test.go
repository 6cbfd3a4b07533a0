package mutation

func init() {
	const cacheTest = "TestPageCacheHidesNoBadBlock/"
	registerMutations("store", []mutation{
		{"proof from the page cache", detectByTest("store", cacheTest+"proof"), []edit{
			{"store/batch.go", "s.readChunks(keys, checkDevice, visit)", "s.readChunks(keys, checkPath, visit)"},
		}},
		{"duplicate receipt from the page cache", detectByTest("store", cacheTest+"duplicate receipt"), []edit{
			{"store/put.go", "checkDevice", "checkPath"},
		}},
		{"scrub from the page cache", detectByTest("store", cacheTest+"scrub"), []edit{
			{"store/verify.go", "small, checkDevice", "small, checkPath"},
		}},
		{"completion before the catalog entry", detectByTest("sim", "TestCompletionWaitsForTheCatalog"), []edit{
			{"replication/completion.go", "return s.Store.FlushCatalog()", "return nil"},
		}},
		{"damaged entry passes as torn", detectByTest("store", "TestDamageAfterTheCatalogedEndIsALoss"), []edit{
			{"store/torn.go", "if isDamaged {", "if false && isDamaged {"},
		}},
		{"departure with an unreadable last copy", detectByTest("sim", "TestLeaverKeepsUnreadableLastCopy"), []edit{
			{"node/coverage.go", "errors.Is(err, api.ErrNotFound)", "errors.Is(err, api.ErrNotFound) || true"},
		}},
		{"segment that does not open is no loss", detectByTest("store", "TestSegmentThatDoesNotOpenIsUnreadable"), []edit{
			{"store/unopened.go", `l.addLoss(loaded.name + " cannot be opened: " + cause.Error())`, ""},
		}},
		{"unreadable footer may hold entries", detectByTest("store", "TestUnreadableFooterCostsOnlyAScan"), []edit{
			{"store/recover.go", "!isSealed && cataloged.isSealed", "false && cataloged.isSealed"},
		}},
		{"damaged byte in the log is not corrected", detectByTest("store", "TestDamagedByteInTombstoneLogIsNoLoss"), []edit{
			{"store/correction.go", "maxCorrectionCount = 256", "maxCorrectionCount = 0"},
		}},
		{"assembled records wait without a limit", detectByTest("sim", "TestScatteredWritesBehindASlowDiskAreBounded"), []edit{
			{"replication/gather.go", "!s.uploads.beginStore(id)", "false"},
		}},
		{"local requests wait without a limit", detectByTest("rpc", "TestRequestsToTheLocalNodeAreBounded"), []edit{
			{"rpc/local.go", "!usage.reserve(len(request.Body))", "false"},
		}},
		{"footer is trusted over holes", detectByTest("store", "TestPunchedRecordsAreNoCopies/holes kept"), []edit{
			{"store/recover.go", "content.hasUnexplainedHoles(info)", "false"},
		}},
		{"no verification after a loss", detectByTest("store", "TestFilledHolesAreFoundAfterALoss"), []edit{
			{"store/store.go", "s.tasks.Go(s.verifyAllRecords)", ""},
		}},
		{"truncation without the reserve", detectByTest("store", "TestRecoveryTruncatesWithTheReserve"), []edit{
			{"store/disk.go", "d.account.RetryWithReserve(func() error { return file.Truncate(size) })", "file.Truncate(size)"},
		}},
		{"cataloged end cuts off a file that was put back", detectByTest("store", "TestSegmentThatIsPutBackKeepsItsRecords"), []edit{
			{"store/recover.go", " && l.parser.isEndOfEntries(cataloged.dataEnd)", ""},
		}},
		{"gateway waits for its hung disk", detectByTest("sim", "TestGatewayWithHungDiskReadsFromTheGroup"), []edit{
			{"replication/localread.go", "results.Pop(localReadTimeout)", "results.Pop(sched.Forever)"},
		}},
		{"bad block stops the prune log", detectByTest("prunelog", "TestBadBlockStartsTheNextFile"), []edit{
			{"prunelog/badblocks.go", "elapsed < badBlockTimeout", "true"},
		}},
		{"unavailable device breaks the chain", detectByTest("prunelog", "TestUnreadableFileCountsAsDamagedOnlyAfterAnHour"), []edit{
			{"prunelog/badblocks.go", "goodCount == 0 && elapsed < badFileTimeout", "goodCount < 0"},
		}},
	})
}
