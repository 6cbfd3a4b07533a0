package mutation

import "github.com/fenwick-commons/fenwick/internal/testing/sim"

func init() {
	const voteTest = "TestVoteNeedsWorkingDiskAndLinkedFile/"
	registerMutations("disk", []mutation{
		{"proof without a disk check", detectByTest("testing/sim", "TestVoteNeedsWorkingDevice/proof"), []edit{
			{"protocol/prune/prover.go", "diskCheck.Finish() != nil", "false && diskCheck.Finish() != nil"},
		}},
		{"rewrite discards a copy without a synced duplicate", detectByCheck(sim.CheckLoggedFirst, "file lost while running"), []edit{
			{"storage/store/disk/disk.go", "err := d.SyncDirectory()\n", "err := error(nil)\n"},
		}},
		{"concurrent writes discard both copies", detectByCheck(sim.CheckLoggedFirst, "file lost while running"), []edit{
			{"storage/store/catalog/copies.go", "c.discardCopy(replaced.Location)", "c.discardCopy(replaced.Location)\nc.discardCopy(entries[index].Location)"},
		}},
		{"duplicate receipt without a disk check", detectByTest("storage/store", voteTest+"dead device/duplicate receipt"), []edit{
			{"storage/store/put.go", "return check.Finish()", "return nil"},
		}},
		{"absent vote without a path check", detectByTest("testing/sim", "TestVoteNeedsStoreAtItsPath/absent"), []edit{
			{"storage/store/evidence.go", "_ = s.disk.FS.VerifyPath(catalog.TombstoneLogName)", ""},
		}},
		{"evidence from before the request", detectByTest("platform/diskhealth", "TestProbeFromBeforeTicketIsNoEvidence"), []edit{
			{"platform/diskhealth/probe.go", "p.wakeWaiters(writtenAt, nil)", "p.wakeWaiters(m.clock+1, nil)"},
		}},
		{"fsync without a write is evidence", detectByTest("platform/diskhealth", "TestOtherWritesReplaceProbe"), []edit{
			{"platform/diskhealth/file.go", ":= f.lastWriteAt, ", ":= m.clock+1, "},
		}},
		{"read error keeps the evidence", detectByTest("platform/diskhealth", "TestOtherWritesReplaceProbe"), []edit{
			{"platform/diskhealth/monitor.go", "m.probe.lastReadErrorAt = m.clock", ""},
		}},
		{"I/O error is not sticky", detectByTest("platform/diskhealth", "TestOnlyIOErrorsInModificationsAreSticky"), []edit{
			{"platform/diskhealth/monitor.go", "m.Fail(err)", ""},
		}},
		{"no path check after an fsync", detectByTest("testing/sim", "TestDeletionNeedsPruneLogAtItsPath"), []edit{
			{"platform/diskhealth/file.go", "return m.verifyLink(f.link, m.FS.Stat)", "return nil"},
		}},
		{"no path check after a read", detectByTest("storage/store", voteTest+"unlinked/proof"), []edit{
			{"storage/store/batch.go", "return r.disk.FS.VerifyPath(owner.Name)", "return nil"},
		}},
		{"replaced file passes", detectByTest("storage/store", voteTest+"replaced"), []edit{
			{"platform/diskhealth/link.go", "actual.ID != e.id", "false"},
		}},
		{"truncated file passes", detectByTest("storage/store", voteTest+"truncated"), []edit{
			{"platform/diskhealth/link.go", "actual.Size < e.minSize", "false"},
		}},
		{"append hides a truncation", detectByTest("platform/diskhealth", "TestChangesByAnotherProgramFailTheNextAppend/file truncated"), []edit{
			{"platform/diskhealth/file.go", "if couldHideTruncation {", "if false && couldHideTruncation {"},
		}},
		{"replaced root passes", detectByTest("platform/diskhealth", "TestChangesByAnotherProgramFailTheNextAppend/root replaced by a copy"), []edit{
			{"platform/vfs/os.go", "!os.SameFile(", "false && !os.SameFile("},
		}},
		{"receipt before the catalog entry", detectByTest("storage/store", "TestLossIsReportedUntilAcknowledged/new segment removed"), []edit{
			{"storage/store/lane.go", "s.catalog.FlushCatalog()", "error(nil)"},
		}},
		{"cataloged end never advances", detectByTest("storage/store", "TestLossIsReportedUntilAcknowledged/truncation that only the catalog shows"), []edit{
			{"storage/store/store.go", "s.tasks.Go(s.catalog.RunCataloger)", ""},
		}},
		{"unlink before the catalog entry", detectByTest("storage/store", "TestModel"), []edit{
			{"storage/store/compaction/reclaim.go", "c.catalog.CatalogBeforeUnlink(dead)", "error(nil)"},
		}},
		{"checkpoint forgets a loss", detectByTest("storage/store", "TestLossIsReportedUntilAcknowledged/old segment removed"), []edit{
			{"storage/store/catalog/tombstones.go", "!c.isLossPending", "true"},
		}},
		{"lost file is no loss of the node", detectByTest("testing/sim", "TestLostSegmentsDoNotHideStoppedHolders"), []edit{
			{"server/node/loss.go", "len(losses) == 0", "true"},
		}},
		{"unread tombstones take effect later", detectByTest("storage/store", "TestUnreadableTombstonesDestroyNoLiveCopy"), []edit{
			{"storage/store/catalog/logrecovery.go", "err := c.account.RetryToReclaim(c.rewriteLog)", "err := error(nil)"},
		}},
		{"unreadable duplicate is discarded", detectByTest("storage/store", "TestUnreadableDuplicateIsKept"), []edit{
			{"storage/store/catalog/findings.go", "c.indexCopy(preferred); mayDiscard", "c.indexCopy(preferred); mayDiscard || true"},
		}},
		{"unreadable data is not read again", detectByTest("storage/store", "TestUnreadableSegmentIsALoss"), []edit{
			{"storage/store/store.go", "s.tasks.Go(s.recovery.RunReloader)", ""},
		}},
		{"damage flag is permanent", detectByTest("storage/store", "TestCopyIsReadAgainAfterTransientError"), []edit{
			{"storage/store/read.go", "s.catalog.SetDamaged(entry, false)", ""},
		}},
		{"scrub trusts the checksum", detectByTest("storage/store", "TestVerifyBatchFindsWrongHashBehindValidChecksum"), []edit{
			{"storage/store/segment/readcopy.go", "level >= CheckHash &&", "false &&"},
		}},
		{"prover ignores an invalid proof", detectByTest("testing/sim", "TestInvalidProofFindsCopyWithWrongHash/prover"), []edit{
			{"protocol/prune/prover.go", "current.VerifyHashes", "false"},
		}},
		{"pruner trusts its own copy", detectByTest("testing/sim", "TestInvalidProofFindsCopyWithWrongHash/pruner"), []edit{
			{"protocol/prune/audit.go", "if r.hasInvalidProof &&", "if false &&"},
		}},
	})
}
