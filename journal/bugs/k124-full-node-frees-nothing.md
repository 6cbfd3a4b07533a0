# K124: a full node deleted records, freed nothing, and lost outcomes

Found by a tester, a model that did not write the code, at aa26e3ce. A node with 160,000 unsorted records of 1 KiB and a full filesystem deleted 21,163, kept 22 MB unreclaimed and 15,957 surplus records for good, and reported "ok". 1,779 deletions had no outcome.

**Cause.** A deletion takes about 120 bytes of log and tombstones at once, and only a compaction returns the space of scattered small records. All three drew on one reserve, and the audits came first. An outcome's space was reserved only in the quota, and a failed write was never repeated.

**Fix.**

- Half of the `reserve*` files, and the last quarter of the quota's reserve, are only for the work that frees space.
- `Store.ReserveRemoval` admits an audit if its intent, outcome and tombstones fit outside that part. `allowsRemoval` is the rule. The space is checked again before the intent, in case another program has filled the disk.
- An audit that does not fit waits for the compactions, ends deferred holes, and aborts a paused sort. With nothing to compact, it takes only the keys of the segment that is closest to its threshold.
- An outcome that gets `ENOSPC` is repeated until it is written or the node stops.
- The alarm "the node cannot free space" follows 30 s of failed attempts.

**What failed.** With only those changes, 800,000 records of 100 bytes stalled in 1 of 2 runs. Each round lost space: the tombstones of removed and moved records stayed until half of the log was obsolete, and each small output had 4 KiB of padding.
The log is now rewritten early while space is short, and a step ends where its output has the least padding.

| Real `hour`, full filesystem, 160,000 records of 1 KiB | ext4 | XFS | btrfs |
| --- | --- | --- | --- |
| 2 nodes join, and about 36,000 records are freed | 11 s | 12 s | 14 s |
| The full node leaves | 7 s | 7 s | 7 s |

Every deletion had its outcome. These are single runs on loop devices in memory. With 800,000 records of 100 bytes, ext4 freed 186,864 in 77 s.

**Cost.** Two `statfs` calls for each audit. The node's state has half of the `reserve*` files instead of all, which [stalled joins](full-members-with-large-tables.md). No format changes.

**Limits.** A deletion leaves about 80 bytes in the prune log, and frees 89 plus the record's size, so records of a few bytes gain almost nothing. Sizes below 100 bytes are not shown to finish.
`statfs` does not show a user's quota, so the audits that are committing when that runs out can overdraw the reserve.

**A thin surplus.** A second tester, a model that did not write the code, made 2.3% of 900,000 records of 100 bytes surplus. No segment reached the threshold of 1/32, so the deletions used up the reserve and freed nothing.
Once half of the part for compactions is used and nothing is due, the segment with the greatest dead share now gets a lower threshold: 512 bytes for each step, which is 1/256 with the smallest steps. The 21,829 surplus records then took 30 s. Open segments are left out: with them, 2 runs stalled with no reserve left, apparently spent on the footer that seals one.
It costs up to 256 copied bytes for each freed byte with those steps, and 16,384 with the largest reserve, only while removals wait. A surplus below that share of every segment still used up the reserve: the padding of the outputs could take what such a compaction frees. `TestThinSurplusIsPrunedOnAFullFilesystem` shows the fix.

**No space for state after the pruning.** The same tester stopped a node whose deletions had taken over half of the `reserve*` files. All remaining space had gone to the part for compactions, so the stop left no seal.
Replaced files may now grow 64 KiB into that part, counted until the state has spare space again, or the process restarts. And while the state has under half of its own part, segments are compacted early, 5 s after the last removal.
`TestSmallFilesAreSavedAfterRemovalsHaveUsedThePartOfState` and `TestStateRegainsItsReserveAfterRemovals` show the two.

**Footers as a second reserve.** A footer takes 40 bytes for each record, only saves the next start a scan, and is freed by a truncation, which needs no space. So the footers of a store pay for the deletion of a third of its records, ten times the threshold of a compaction.
When under 304 KiB are spare, and a removal, a compaction or a write of the tombstones has lacked space for 5 s, the store drops up to 512 KiB of them, those with the least data behind them first. The segment is then as after a crash before its footer, which recovery already handles.
That ends both the stall of a surplus under 1/256 and that of a node whose whole reserve another program has taken and keeps.

- Without those 5 s, every pruning on a full disk dropped footers, because a step often fails just before the holes of the previous one. The earlier tests now require that none is dropped.
- One request drops at most about half of the footers. A node with 180 MB of larger records had lost them all at once to the other program.
- It skips segments with damaged, unverified or unreadable entries, whose keys only the footer has.
- Until a record is removed, the delay between drops doubles from a minute to a day. A program that takes all freed space for a week thus adds at most about 5 GB to the next scan.
- A start writes such a footer again only outside the reserves.

On real processes, another program took every `reserve*` file and, for 15 s, each freed block, from a node with 60,000 records of 1 KiB. Before, the node on ext4 deleted nothing.
A first version dropped footers only for removals, and stalled after 747 and 1,786 deletions, behind a compaction without space. Now about 13,500 surplus records took 105 s on ext4 and 147 s on XFS, in single runs, mostly in the delay after the drops that the program took.

It costs that scan at each start of a node that stays full. No format changes.
Appending the steps of a compaction to one open segment would also have removed their padding, but needs a second way to move records, and helps no node without a reserve. It was not built.

**Open: a program that keeps taking the freed space** (`TestKnownBugTakenReserveBlocksAFullStore`). Footers do not help, because their blocks also pass through the filesystem's free space.
A deletion must first extend the prune log (P5), and blocks move between files without becoming free only by a rename of a whole file. Preallocated log tails would only postpone the stall.
A fix would have to recycle dead segments as files of the prune log, the tombstone log and the compactions, which changes all three formats, and fails on btrfs, where every overwrite allocates. It was not built.
On btrfs a truncation frees only whole extents, so footers are kept there, and a node whose reserve was taken needs some space from its operator.

**Damage after a footer drop counted as a loss.** A tester, a model that did not write the code, flipped one bit of a record in such a segment. With the footer that was one damaged record. Without it the scan found a gap, and the node counted as a replaced disk.
The scan of a segment that the catalog lists as sealed now indexes such an entry as damaged, if its header is valid, or if its data hashes to the header's key or reproduces its checksum. That is what the footer would have stated.
A blank sector, a truncation, a read error or an incomplete log remains a loss, because an incomplete copy or a lost tombstone can explain it. So does damage to both header and data, which leaves no key.
The tests are `TestDamageAfterAFooterDropIsNoLoss` and `TestUnidentifiedDamageAfterAFooterDropIsALoss`.

**XFS could not create the log's file.** A tester, a model that did not write the code, had another program take the reserve of a full node once. The stores had about 84 MB, in records of 12,000 or 40,000 bytes.
In 4 of 4 runs on XFS, the first request for footer drops freed 19 to 41 blocks, too few to create a file. 2 or 3 footers remained, but no second request followed in 100 to 140 s, and nothing was pruned. The status said "cannot write the prune log", with health ok and no alarm. With the reserve, or on ext4, the node pruned. c80ea2a7 stalls too.
Those blocks sufficed for `ReserveRemoval`, which recorded a success of `stepRemoval`. The `ENOSPC` of `reserveLog` never reached `recordReclaimResult`, on which both the next request and the alarm depend.
Now each `ErrFull` of an audit's log writes is a failure of that step, and its success is recorded at the end of the audit. In the same case on XFS, the alarm was raised within 40 s, a second request followed, and the node had pruned everything 65 s after the first.
The tests are `TestUncreatableLogFileIsReportedAsAFailedRemoval` and `TestFullLogRequestsFurtherFooterDrops`.

**Tests.** `TestVeryThinSurplusIsPrunedWithTheSpaceOfFooters`, `TestStoreWithoutAReserveFreesSpace`, `TestDroppedFootersReturnOnlyWithSpace`, `TestModelWithDroppedFooters`, `TestFullStoreFreesTheSpaceOfScatteredRecords`, `TestPruningOfTinyRecordsGainsSpace`, `TestStateCannotTakeTheReserveOfCompactions`, `TestOutcomeIsLoggedOnceThereIsSpace`, `TestBlockedCompactionIsReportedUntilItSucceeds`, and the mutations `removalspace`.
