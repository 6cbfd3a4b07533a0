# Lost gaps kept their segments for good

Found by a tester, a model that did not write the code, at 5dd9ac7. After a leave, btrfs kept a whole segment of pruned records if one byte of it had changed, or if a node of edc7aa7 had been killed within a write.
On ext4, a damaged tombstone log left 80 to 276 KiB. 42cce5c frees all of it.

**Cause.** The fix for [erased records](incomplete-copy-tombstoned.md) never retired a lost gap, and took the absence of a catalog in format 1 for a sign of loss.

**Fix.** Once lost gaps are all that keeps a file, their bytes go to a durable `lost-` file, without the blocks of zeros, and the segment is freed like any other.
The cut-off tail of a format-1 segment is a torn write, as it was for both releases.

**Rejected.** Freeing a gap once the node has caught up: a gap can hold a whole record behind a damaged header, the catch-up covers only the node's current range, and no proof would be logged.
Indexing gaps as damaged copies: a gap without a header or footer item has no key.

**Tests.** `TestLostGapKeepsOnlyItsOwnBytes`, `TestSalvageSurvivesCrashAtEveryOperation`, `TestFailedSalvageKeepsTheSegmentAndIsRetried`, `TestTornTailOfVersion1IsFreed`, and the property test `TestResumedCopiesKeepEveryRecordAndNoSegment`. Five mutations.

**Cost.** The bytes of the damaged entries stay until the operator removes them, where 42cce5c destroyed them. A gap that is unreadable, or over half of the free space, keeps its segment until a retry succeeds.
