# An incomplete copy of a segment became a tombstone

Found by a tester, a model that did not write the code, at 4717cd0. A node started once with a sparse copy of a segment. After the complete file was put back, the next start punched 102 of 200 saved records out of it, with no alarm or logged deletion.
For a sealed segment the [scan of unexplained holes](holes-counted-as-copies.md) introduced this. For one without a footer, 42cce5c has it too.

**Cause.** The store had one notion, dead data, for what was removed and for what a scan did not find. It wrote tombstones for both, and freed both.

**Fix.** Store format 3 logs what a scan does not find as a gap, which hides no entry. A lost gap is never freed, truncated or followed by a new footer. A review of the other destructive operations changed three more:

- Of two damaged copies of a key, recovery discarded one. It now needs an intact copy to discard any.
- Without a tombstone, recovery could keep a removed copy and discard the live one. The complete log, put back, then removed the other. See "Epochs" below.
- The cached footer of a truncated file could hide the last entries of the complete one. A footer that recovery writes is no longer cached.

**Limits.** A gap after the cataloged end of a segment with no sign of a loss cannot be told from a torn write, and is freed: the complete file restores its records, but a resumed copy may not.

**Epochs.** The first fix moved the kept copy to a new segment. That needed room, and missed a record that was stored again only as a duplicate of its removed copy. Keeping both copies would let a restart undo a committed removal.
Format 4 makes the old tombstones harmless instead: such a recovery writes a random epoch to the log, and then into the name of an empty file. The tombstones of a log without it explain absent data and remove nothing. That takes 24 bytes and a rename, and the move is gone.
`TestRestoredLogRemovesNoDuplicate` and `TestRestoredLogRemovesNoCopyBehindADuplicateReceipt` cover both cases.

**Tests.** `TestRestoredFilesKeepEveryRecord` damages segments and the log at random, runs the store, restores the files and requires every record. `TestSparseCopyYieldsNoTombstone`, `TestTornGapYieldsNoTombstone` and `TestCachedFooterHidesNoRestoredEntry` cover single cases. Eight mutations.
`TestModel` found two faults of the first attempt: a power loss undid a hole that had been logged as a gap, and a footer that had been unreadable counted as lost data.
It also showed that unpunched tombstones could hide a hole from the next start, so recovery now logs lost gaps at once.

**Cost.** Each start scans a lost gap, or the whole file if its tail is lost. Its bytes [outlast the segment](lost-gaps-keep-space.md).
A missing log turns every earlier hole into such a gap.
