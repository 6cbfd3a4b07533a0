# An older `store/` beside a newer `membership/` dismissed an evicted holder

- **Found by** a model's reading of the rules, and on real processes at 3940a40 by a tester, a model that did not write the code.
- **Symptom.** A holder was evicted, and its group completed the cell. Each member then restored only `store/` from before the write, and voted the record absent, although the evicted member had it.
- **Cause.** The ledger stated that the disk had the records of the evicted member. The older store had a consistent catalog, so it showed no loss.
- **Fix.** Each write of the catalog carries a generation, which the ledger saves with a complete comparison. A lower one at the start is a loss. It stays frozen until that loss is saved, so a crash cannot hide it.
- **Rejected.** A write of its own for the generation: a node with a full filesystem could then complete no cell.
- **Tests.** `TestOlderStoreAccountsForNoEviction`, `TestOlderStoreIsALossUntilAcknowledged`, `TestLedgerSavesStoreGenerationUntilALoss`. Two tests of the log's exact size count the new record.
- **Cost.** 24 bytes for each write of the catalog, and no further fsync. Such a restore, and a removal of `store/` alone, now raise the alarm for lost records and a verification of the store.
- **Limit.** The generation is a counter. It does not tell apart two stores that have both continued from one snapshot. [An ID for each start](generation-reused-after-a-rollback.md) has since removed this limit.
