# Open: lost gaps keep their space for good

- **Found by** a tester, a model that did not write the code, at 5dd9ac7. After a leave, btrfs kept a whole segment of pruned records if one byte of it had changed, or if a node of edc7aa7 had been killed within a write. On ext4, a damaged tombstone log left 80 to 276 KiB. 42cce5c frees all of it.
- **Cause.** The fix for [erased records](incomplete-copy-tombstoned.md) never retires a lost gap, and `showsLoss` holds for every segment of format 1.
- **Fix.** None yet; the loss that the change prevents is worse. Candidates: move the gap's bytes to a file of their own, and treat the tail of a format-1 segment as torn.
- **Test.** None yet. That change also dropped the cut within an entry from `TestFooterCacheHidesNoTruncation`, whose first two assertions should get it back.
- **Cost.** See the known issues.
