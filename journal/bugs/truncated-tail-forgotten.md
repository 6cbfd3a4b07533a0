# Recovery forgot what a truncated file lacked

Three leads of a tester, a model that did not write the code, from reading 5dd9ac7. Unit tests confirmed each.

- A copy that ended at an entry boundary got a footer. Resumed, it lacked the next record.
- A checkpoint dropped the tombstones after the end of the file. With the complete file back, the zeros of pruned records were indexed as copies.
- A checkpoint lowered the cataloged end only on disk. A later update wrote the old end again, which gave a false loss.

**Cause.** A segment in memory ended with its file, so a checkpoint could not describe the rest.

**Fix.** The cataloged end never falls. Each segment keeps the tombstones and gaps after its end, missing data there is a lost gap, and a file with such a gap gets no footer.
A file that is put back after its loss was acknowledged has no tombstones left either, so recovery scans it.

**Tests.** `TestResumedCopyOfATruncatedSegmentIsComplete`, `TestCheckpointKeepsTombstonesBeyondTheEndOfAFile`, `TestCatalogUpdateAfterACheckpointIsNoLoss` and `TestFileThatIsPutBackListsNoRemovedRecord`, with three mutations.
`TestResumedCopiesKeepEveryRecordAndNoSegment` adds read errors and files that open late.

**Cost.** Each start scans a truncated segment until it is sorted or pruned. A cut after the cataloged end, or without a catalog, still gets a footer, because nothing shows it.
