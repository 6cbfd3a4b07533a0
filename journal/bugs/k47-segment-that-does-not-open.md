# K47: one segment that did not open stopped the start

Found by a tester, a model that did not write the code, at 42cce5c. One changed byte in a segment's inode made every start fail.

**Cause.** Recovery handled errors of reads, but returned those of `open` and `stat`. So did the quota's count for `EIO`.

**Fix.** Each lookup is tried 5 times. A segment that still does not open is unreadable as a whole: a loss, kept on the disk, and opened again at growing intervals.
The other files had the same fault. The tombstone log is replaced as after a read error, the probe moves to `probe.1`, and the footer cache, a temporary file or a part of the reserve is skipped.
A tombstone log with wrong permissions still stops the start, because replacing it would destroy an intact file.

Without the retries, `TestModel` failed: one transient error discarded the tombstones, or left a file out of the quota.

**Tests.** `TestSegmentThatDoesNotOpenIsUnreadable`, `TestStoreWorksWithoutAnAuxiliaryFile` and `TestTombstoneLogThatDoesNotOpenIsReplaced`.

**Cost.** Every start reports the loss again until `fsck` has removed the file, whose space the quota cannot count. Replacing or unlinking a damaged inode still fails the disk.
