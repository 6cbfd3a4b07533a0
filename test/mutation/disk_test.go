package mutation

import "github.com/fenwick-commons/fenwick/internal/sim"

func init() {
	const voteTest = "TestVoteNeedsWorkingDiskAndLinkedFile/"
	registerMutations("disk", []mutation{
		{"proof without a disk check", detectByTest("sim", "TestVoteNeedsWorkingDevice/proof"), []edit{
			{"prune/prover.go", "diskCheck.Finish() != nil", "false"},
			{"prune/prover.go", "diskCheck.StartProbe()", "_ = diskCheck"},
		}},
		{"rewrite discards a copy without a synced duplicate", detectByCheck(sim.CheckLoggedFirst, "file lost while running"), []edit{
			{"store/disk.go", "err := d.syncDirectory()\n", "err := error(nil)\n"},
		}},
		{"concurrent writes discard both copies", detectByCheck(sim.CheckLoggedFirst, "file lost while running"), []edit{
			{"store/lane.go", "s.discardCopy(replaced.location)", "s.discardCopy(replaced.location)\ns.discardCopy(entries[index].location)"},
		}},
		{"duplicate receipt without a disk check", detectByTest("store", voteTest+"dead device/duplicate receipt"), []edit{
			{"store/put.go", "return check.Finish()", "return nil"},
		}},
		{"absent vote without a path check", detectByTest("sim", "TestVoteNeedsStoreAtItsPath/absent"), []edit{
			{"store/evidence.go", "_ = s.disk.fs.VerifyPath(tombstoneLogName)", ""},
		}},
		{"evidence from before the request", detectByTest("diskhealth", "TestProbeFromBeforeTicketIsNoEvidence"), []edit{
			{"diskhealth/probe.go", "p.wakeWaiters(writtenAt, nil)", "p.wakeWaiters(m.clock+1, nil)"},
		}},
		{"fsync without a write is evidence", detectByTest("diskhealth", "TestOtherWritesReplaceProbe"), []edit{
			{"diskhealth/file.go", ":= f.lastWriteAt, ", ":= m.clock+1, "},
		}},
		{"read error keeps the evidence", detectByTest("diskhealth", "TestOtherWritesReplaceProbe"), []edit{
			{"diskhealth/monitor.go", "m.probe.lastReadErrorAt = m.clock", ""},
		}},
		{"I/O error is not sticky", detectByTest("diskhealth", "TestOnlyIOErrorsInModificationsAreSticky"), []edit{
			{"diskhealth/monitor.go", "m.Fail(err)", ""},
		}},
		{"no path check after an fsync", detectByTest("sim", "TestDeletionNeedsPruneLogAtItsPath"), []edit{
			{"diskhealth/file.go", "return m.verifyLink(f.link, m.FS.Stat)", "return nil"},
		}},
		{"no path check after a read", detectByTest("store", voteTest+"unlinked/proof"), []edit{
			{"store/batch.go", "return r.disk.fs.VerifyPath(owner.name)", "return nil"},
		}},
		{"replaced file passes", detectByTest("store", voteTest+"replaced"), []edit{
			{"diskhealth/link.go", "actual.ID != e.id", "false"},
		}},
		{"truncated file passes", detectByTest("store", voteTest+"truncated"), []edit{
			{"diskhealth/link.go", "actual.Size < e.minSize", "false"},
		}},
		{"append hides a truncation", detectByTest("diskhealth", "TestChangesByAnotherProgramFailTheNextAppend/file truncated"), []edit{
			{"diskhealth/file.go", "if couldHideTruncation {", "if false && couldHideTruncation {"},
		}},
		{"replaced root passes", detectByTest("diskhealth", "TestChangesByAnotherProgramFailTheNextAppend/root replaced by a copy"), []edit{
			{"vfs/os.go", "!os.SameFile(", "false && !os.SameFile("},
		}},
		{"receipt before the catalog entry", detectByTest("store", "TestLossIsReportedUntilAcknowledged/new segment removed"), []edit{
			{"store/lane.go", "s.FlushCatalog()", "error(nil)"},
		}},
		{"cataloged end never advances", detectByTest("store", "TestLossIsReportedUntilAcknowledged/segment truncated"), []edit{
			{"store/store.go", "s.tasks.Go(s.runCataloger)", ""},
		}},
		{"unlink before the catalog entry", detectByTest("store", "TestModel"), []edit{
			{"store/reclaim.go", "s.catalogBeforeUnlink(dead)", "error(nil)"},
		}},
		{"checkpoint forgets a loss", detectByTest("store", "TestLossIsReportedUntilAcknowledged/old segment removed"), []edit{
			{"store/tombstones.go", "!s.isLossPending", "true"},
		}},
		{"lost file is no loss of the node", detectByTest("sim", "TestLostSegmentsDoNotHideStoppedHolders"), []edit{
			{"node/loss.go", "len(losses) == 0", "true"},
		}},
		{"unread tombstones take effect later", detectByTest("store", "TestUnreadableTombstonesDestroyNoLiveCopy"), []edit{
			{"store/recover.go", "err := s.account.RetryWithReserve(s.rewriteLog)", "err := error(nil)"},
		}},
		{"unreadable duplicate is discarded", detectByTest("store", "TestUnreadableDuplicateIsKept"), []edit{
			{"store/duplicates.go", "l.indexCopy(preferred); mayDiscard", "l.indexCopy(preferred); mayDiscard || true"},
		}},
		{"unreadable data is not read again", detectByTest("store", "TestUnreadableSegmentIsALoss"), []edit{
			{"store/store.go", "s.tasks.Go(s.runReloader)", ""},
		}},
		{"damage flag is permanent", detectByTest("store", "TestCopyIsReadAgainAfterTransientError"), []edit{
			{"store/read.go", "s.setDamaged(entry, false)", ""},
		}},
		{"scrub trusts the checksum", detectByTest("store", "TestVerifyBatchFindsWrongHashBehindValidChecksum"), []edit{
			{"store/read.go", "level >= checkHash &&", "false &&"},
		}},
		{"prover ignores an invalid proof", detectByTest("sim", "TestInvalidProofFindsCopyWithWrongHash/prover"), []edit{
			{"prune/prover.go", "request.VerifyHashes", "false"},
		}},
		{"pruner trusts its own copy", detectByTest("sim", "TestInvalidProofFindsCopyWithWrongHash/pruner"), []edit{
			{"prune/audit.go", "if r.hasInvalidProof &&", "if false &&"},
		}},
	})
}
