package mutation

func init() {
	const check, confirm = "protocol/prune/check.go", "protocol/coordinator/confirm.go"
	registerMutations("saved", []mutation{
		{"saved ignores revocations", detectByTest("testing/sim", "TestEveryRouteAgreesOnSaved"), []edit{
			{"rules/revocation/revocation.go", "receiptCount >= h.GetWriteQuorum()", "receiptCount >= quorum.Write"},
		}},
		{"a check ignores revocations", detectByTest("testing/sim", "TestEveryRouteAgreesOnSaved"), []edit{
			{check, "r.revoked.IsSaved(receiptCount)", "receiptCount >= quorum.Write"},
		}},
		{"proofs without receipts are final", detectByTest("protocol/prune", "TestCheckRepeatsProofsWithoutReceipts"), []edit{
			{check, "|| lacksOnlyReceipts ||", "|| lacksOnlyReceipts && false ||"},
		}},
		{"another view is a finished challenge", detectByTest("protocol/prune", "TestCheckCountsAnotherViewAsUnfinished"), []edit{
			{check, "case wire.StatusBusy, wire.StatusViewMismatch,", "case wire.StatusBusy,"},
		}},
		{"each check waits for a late holder", detectByTest("protocol/prune", "TestCheckWaitsForALateHolderOnlyIfARecordNeedsIt"), []edit{
			{check, "s.Client.MarkLate(holder)", "_ = holder"},
		}},
		{"no check waits for a late holder", detectByTest("protocol/prune", "TestCheckWaitsForALateHolderOnlyIfARecordNeedsIt"), []edit{
			{check, "c.awaitsLateHolders = true", "c.awaitsLateHolders = false"},
		}},
		{"a confirmation has no hedge", detectByTest("testing/sim", "TestOneHungDiskCostsOnlyAHedge"), []edit{
			{confirm, "c.receiveReply(hedgeAt)", "c.receiveReply(deadline)"},
		}},
		{"receipts wait for a member that decides nothing", detectByTest("testing/sim", "TestOneHungDiskCostsOnlyAHedge"), []edit{
			{"protocol/attest/collector.go", "pendingCount > quorum.MaxMissing", "pendingCount < quorum.GroupSize"},
		}},
		{"each batch read asks a late holder", detectByTest("testing/sim", "TestBatchReadsAskNoLateHolder"), []edit{
			{"protocol/coordinator/readbatch.go", " && !health.IsLate", ""},
		}},
		{"a confirmation keeps its first view", detectByTest("testing/sim", "TestConfirmationIsRepeatedInANewGroup"), []edit{
			{confirm, "maxConfirmationAttemptCount = 3", "maxConfirmationAttemptCount = 1"},
		}},
		{"the first file with a suffix decides", detectByTest("cli/archive", "TestCheckAndRestoreTryEachSuffixOfAName"), []edit{
			{"cli/archive/imported.go", "mismatch = cmp.Or(mismatch, err)", "return err"},
		}},
	})
}
