package mutation

func init() {
	const writes, receipts = "protocol/coordinator/writebatch.go", "protocol/replica/write.go"
	registerMutations("batch", []mutation{
		{"4 receipts save a batch", detectByTest("testing/sim", "TestBatchNeedsWriteQuorum/4 receipts"), []edit{
			{writes, "w.receipts.IsSaved()", "w.receipts.IsQuorum(w.receipts.CountReceipts() + 1)"},
			{writes, "w.receipts.IsQuorum(w.receipts.CountReceipts()+w.pendingCount+len(w.unasked))", "true"},
		}},
		{"no lease check in a batch", detectByTest("testing/sim", "TestVotePreconditions/lease"), []edit{
			{receipts, "statuses[index] = s.decideReceipt(entry.Key, header.Groups[index])", "_ = entry"},
		}},
		{"no hash check in a batch", detectByTest("testing/sim", "TestBatchReceiptNeedsMatchingCopy"), []edit{
			{receipts, "return item.Key == entry.Key", "return true"},
		}},
		{"confirmation without a copy", detectByTest("testing/sim", "TestBatchReceiptNeedsMatchingCopy"), []edit{
			{receipts, "[]wire.Status{wire.StatusNotHeld}", "[]wire.Status{wire.StatusOK}"},
		}},
		{"confirmation from a failed disk", detectByTest("testing/sim", "TestVoteNeedsWorkingDevice/confirmation"), []edit{
			{receipts, "diskCheck.Finish() != nil", "diskCheck.Finish() != nil && false"},
		}},
		{"confirmation cancels no audit", detectByTest("testing/sim", "TestAuditIsCheckedAtDeletion/pruner confirms its copy"), []edit{
			{receipts, "s.CancelAudits(keys...)\n\t\ts.Store.ConfirmChunks(", "s.Store.ConfirmChunks("},
		}},
		{"no hash check of a batched read", detectByTest("testing/sim", "TestBatchReadRepeatsWhatAHolderAltersOrOmits"), []edit{
			{"protocol/coordinator/readbatch.go", "record.ComputeKey(data) == entry.Key", "true"},
		}},
	})
}
