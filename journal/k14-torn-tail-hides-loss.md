# K14: damage in a segment's last 10 s passed as a torn write

Found by a tester, a model that did not write the code, at 42cce5c. A successor fetched a record, saved its cell as complete and was killed. One flipped bit then dropped the copy without an alarm.
Once the other 6 disks were empty, the record got 404 while an evicted member had it.

**Cause.** The catalog lags by up to 10 s, and recovery took everything broken after the cataloged end for an unacknowledged write.

**Fix.**

- A comparison that changes the ledger to complete first flushes the catalog, and so does a clean stop. Whatever a saved completion vouches for is then cataloged.
- For uploads, recovery looks at the broken entry. Entries are written only over zeros or at the end of a file, so a torn one is short or has a sector of zeros. Any other is damage, and a loss.
- A second tester showed that this missed records with zeros of their own, such as tar files. The CRC now locates one damaged byte in those, and the SHA-256 confirms it. Wider damage there still passes as torn.

An fsync of the catalog before every receipt would also expose a truncation or zeroing of the last uploads. It was rejected, because it doubles the fsyncs of every upload.
That case needs a crash and such damage within 10 s of one another; the node then fetches the uploads again without an alarm.

**Tests.** `TestCompletionWaitsForTheCatalog` and `TestDamageAfterTheCatalogedEndIsALoss`, each with a mutation. `TestModel` checks that no torn write counts as a loss.

**Cost.** At most one fsync per cell that becomes complete. Concurrent cells share it.
