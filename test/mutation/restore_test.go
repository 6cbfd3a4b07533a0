package mutation

func init() {
	const propertyTest = "TestRestoredFilesKeepEveryRecord"
	registerMutations("restored files", []mutation{
		{"checkpoint writes tombstones for torn gaps", detectByTest("storage/store", "TestTornGapYieldsNoTombstone"), []edit{
			{"storage/store/catalog/tombstones.go", ".Subtract(owner.gaps.GetExtents())", ""},
		}},
		{"gap record is a tombstone", detectByTest("storage/store", "TestSparseCopyYieldsNoTombstone"), []edit{
			{"storage/store/catalog/gaps.go", "logLostGap", "logTombstone"},
		}},
		{"lost data is freed", detectByTest("storage/store", "TestSparseCopyYieldsNoTombstone"), []edit{
			{"storage/store/recovery/loader.go", "content.Dead.Subtract(loaded.Gaps.Lost)", "content.Dead"},
		}},
		{"lost tail is truncated", detectByTest("storage/store", propertyTest), []edit{
			{"storage/store/recovery/loader.go", "len(lost) > 0 &&", "false &&"},
		}},
		{"gaps are torn without a catalog", detectByTest("storage/store", propertyTest), []edit{
			{"storage/store/catalog/gaps.go", "; !hasKnownLoss {", "; true {"},
		}},
		{"superseded log removes records", detectByTest("storage/store", "TestRestoredLogRemovesNoDuplicate"), []edit{
			{"storage/store/catalog/logrecovery.go", "log.checkEpochs(c.epochs)", ""},
		}},
		{"superseded log is not replaced", detectByTest("storage/store", "TestRestoredLogRemovesNoCopyBehindADuplicateReceipt"), []edit{
			{"storage/store/catalog/logrecovery.go", "log.hasReadError || log.isSuperseded", "log.hasReadError"},
		}},
		{"stamp ignores the change time", detectByTest("storage/store", "TestFilledHolesUnderAnOlderLogAreNoCopies"), []edit{
			{"platform/vfs/vfs.go", "uint64(i.ChangeTime)", "0"},
		}},
		{"stamp vouches for a damaged copy", detectByTest("storage/store", "TestLargeCopiedStoreCountsOnlyVerifiedRecords"), []edit{
			{"storage/store/catalog/stamps.go", "+g.damagedCount", ""},
		}},
		{"mirror of another log is used", detectByTest("storage/store/catalog", "TestMirrorOfAnotherLogRestoresNothing"), []edit{
			{"storage/store/catalog/mirror.go", "if !isMirrorOf(", "if false && !isMirrorOf("},
		}},
		{"end of an upload is not recorded", detectByTest("storage/store", "TestLossOfTheLastUploadAfterAKillIsReported"), []edit{
			{"storage/store/lane.go", "s.catalog.RecordEnd(int(l.id), target.Salt, l.writer.GetEnd())", ""},
		}},
		{"a copied segment is not synced", detectByTest("storage/store", "TestStartSyncsACopiedSegment"), []edit{
			{"storage/store/recovery/loader.go", "(!isSealed || !isKnownFile)", "(!isSealed || !isKnownFile && false)"},
		}},
		{"end of an upload is not synced", detectByTest("storage/store", "TestTruncationOfTheLastAcknowledgedCopyIsALoss"), []edit{
			{"storage/store/lane.go", "err = l.store.catalog.SyncEnds()", ""},
		}},
		{"end of a proved copy is not synced", detectByTest("storage/store", "TestTruncationOfTheLastAcknowledgedCopyIsALoss"), []edit{
			{"storage/store/evidence.go", "err = c.store.catalog.SyncEnds()", ""},
		}},
		{"end without room is not cataloged", detectByTest("storage/store", "TestTruncationOfTheLastAcknowledgedCopyIsALoss"), []edit{
			{"storage/store/catalog/ends.go", "c.ends.needsCatalog.Store(true)", ""},
		}},
		{"lost gaps are logged late", detectByTest("storage/store", "TestUnpunchedTombstonesHideNoKnownHole"), []edit{
			{"storage/store/catalog/gaps.go", ".Lost)) > 0", ".Lost)) < 0"},
		}},
		{"footer of an incomplete file is cached", detectByTest("storage/store", "TestCachedFooterHidesNoRestoredEntry"), []edit{
			{"storage/store/recovery/footers.go", "if g.GetCataloged().IsRecovered {", "if false {"},
		}},
	})
}
