# K14: damage in a segment's last 10 s passed as a torn write

Found by a tester, a model that did not write the code, at 42cce5c. A successor fetched a record, saved its cell as complete and was killed. One flipped bit then dropped the copy without an alarm.
Once the other 6 disks were empty, the record got 404 while an evicted member had it.

**Cause.** The catalog lags by up to 10 s, and recovery took everything broken after the cataloged end for an unacknowledged write.

**Fix.**

- A comparison that changes the ledger to complete first flushes the catalog, and so does a clean stop. Whatever a saved completion vouches for is then cataloged.
- For uploads, recovery looks at the broken entry. Entries are written only over zeros or at the end of a file, so a torn one is short or has a sector of zeros. Any other is damage, and a loss.
- A second tester showed that this missed records with zeros of their own, such as tar files. The CRC now locates one damaged byte in those, and the SHA-256 confirms it. Wider damage there still passes as torn.

- Format 4 writes the segment's end to `store/ends` after each fsync and before the receipt, without an fsync of its own. That survives the end of the process, so after a kill or a panic every such loss is reported (`TestLossOfTheLastUploadAfterAKillIsReported`).

- `store/ends` is now fsynced before a receipt or a proof. See [the last fix](#the-second-sync-by-default).

## Earlier attempts

These concern an upload from the last 10 s before a power loss that was truncated or zeroed. The node fetched it again without an alarm.
Those bytes equal the ones that a crash just before the fsync leaves, so only a second write, which begins after that fsync and is durable before the receipt, can tell the two apart. Written at the same time, it would make every torn write a false loss.

No fix with one fsync per receipt exists, by this argument. The writes that one flush covers can reach the medium in any order. So a power loss during it can leave every other byte as the completed flush would, and the entry missing.
No receipt was given then. Recovery sees the same disk if the flush completed, the receipt was given, and the entry was destroyed later. It must report both or neither.

I tried that second write, as a flush of the catalog in each group commit. It reports the loss, and was dropped:

- Each upload takes two fsyncs in a row, and waits for the log's mutex, which rewrites and checkpoints hold. 64 concurrent uploads of 4 KiB took 68 to 90 µs each instead of 50 to 59, in 3 noisy runs on ext4 in memory.
- The log grows with every upload. On a full filesystem its checkpoint no longer fitted, and `TestFullStoreOpensServesAndFrees` failed.
- The likeliest cause is a device that drops fsynced writes at a power loss. It would drop the later catalog entry too.

**Second reading,** by a model that did not write the argument. It holds for one fsync, but a fix exists: an fsync of `store/ends` in `recordEnd`. That file does not grow and needs no mutex.
With that line, the known-bug test reports the loss, and `TestFullStoreOpensServesAndFrees` passes. Of the other short store tests, only `TestConcurrentPutsShareSyncs` fails.
`BenchmarkPutClient` took 80 to 96 µs for 4 KiB instead of 38 to 84, in 3 noisy runs on ext4 in memory. A hard disk was not measured. So this is a trade-off, and no limit of the fault model.

**Under churn** the records' syncs are [1,052 of 2,256 a second](../decisions/churn-cost.md) on 300 nodes, so the second sync would add 47% on a disk that is about 90% busy with 1,000. It was not added.

**A size set in advance** needs no second sync: an open segment would be a sparse file of a fixed, cataloged length, so that no torn write could shorten it. That would pass the test, which truncates.
It was not built. A device that drops a write would then leave zeros in place of a short file, so the likeliest cause would stay hidden, and each seal would need a sync.

**The second sync became a switch,** `sync_ends` under `[tuning.store]`. `BenchmarkSyncEnds` ran on ext4 on a shared and busy virtual disk, 3 alternating runs of 2,000 uploads of 4 KiB:

| Writers | Off, µs per upload | On |
| --- | --- | --- |
| 1 | 228, 179, 407 | 277, 299, 288 |
| 64 | 21, 15, 17 | 38, 343, 56 |

It stayed off: it nearly halves the peak rate of a disk at best, to raise an alarm about a record that is fetched again anyway, and a device that drops one synced write can drop both.
A sync only while the lane is idle would pass the test at no cost to that rate, but would leave the bug on every busy node, so it was not built.

On whole nodes, `bench upload --size 4KiB --clients 128` with 12 nodes on 2 cores and that virtual disk saved 2,332, 2,389 and 2,232 uploads/s without it, and 2,603, 2,284 and 2,067 with it, in alternating runs.
Those runs are bound by the processors, so they show only that it is free while the disk has time to spare. The cases that the disk bounds were not rerun.

**A pattern in place of the prefilled zeros** escapes the argument above in part. A torn write over a durable pattern leaves the pattern, and never zeros or a short file, so one fsync tells those apart.
It was designed and not built. A commit that does not fit the 64 KiB prefill still needs the second sync, and so do the lanes and filesystems without a prefill: every large record, and the group commits of a busy node.
Each seal would also need a sync before it truncates the pattern. A device that drops the write would leave the pattern, and stay hidden.

## The second sync by default

Three changes made it cheap enough:

- It runs after the group commit has left the lane, so it overlaps the write and fsync of the next group.
- All lanes share it.
- Repairs and hand-offs, which give no receipt, skip it. `DiskCheck.Finish` syncs the ends before a proof, a confirmation or the receipt of a duplicate, if any has changed.

If the end cannot be written, as on a full btrfs, the catalog is flushed in its place. A failed sync gives no receipt. The switch ignored both.

**Cost.** `BenchmarkSyncEnds` on ext4 on a shared and busy virtual disk, 3 alternating runs of 3,000 uploads of 4 KiB:

| Writers | Off, µs per upload | On |
| --- | --- | --- |
| 1 | 801, 365, 337 | 739, 578, 665 |
| 64 | 25.4, 21.2, 24.9 | 30.1, 25.5, 29.6 |

On whole nodes, `bench upload --size 4KiB --clients 128` with 12 nodes on 3 saturated cores and that disk saved 3,134, 3,346 and 3,145 uploads/s without it, and 2,633, 2,988 and 2,642 with it, in alternating runs. The median rose from 35 to 38 ms to 40 to 45 ms.

So a single upload waits for two fsyncs instead of one, and the peak rate falls by 11 to 17%. **On a disk at its limit of operations it halves.** A tester capped each node at 60 writes a second: 32 clients saved 164 and 162 uploads/s instead of 318 and 326, with a median of 198 ms instead of 99, and one client 15 instead of 30.
The target network's peak is 2.6 copies a second for each node. On a dedicated VM with 32 cores, three alternating runs of `bench upload` gave 22,467, 20,956 and 23,422 uploads of 4 KiB a second, against 15,822, 20,104 and 23,760 with aa26e3ce. Proofs on a hard disk were not measured. `sync_ends = false` restores the old behaviour. No format changes.

**Limit.** A device that drops both synced writes leaves the disk of an earlier time, which is a restore and no damage. Every start after a power loss is already treated as one.

**Tests.** `TestCompletionWaitsForTheCatalog`, `TestCleanStopCatalogsTheLastUpload`, `TestDamageAfterTheCatalogedEndIsALoss` and `TestTruncationOfTheLastAcknowledgedCopyIsALoss`, each with a mutation. `TestModel` checks that no torn write counts as a loss.
The flush for a completion costs at most one fsync per cell, and concurrent cells share it.
