# A segment that was restored under a running node was unlinked

- **Found by** a tester, a model that did not write the code, at 36f1e66. A node started with half of a segment, and the operator completed the file. The next sort or leave unlinked it.
  With the other stores removed, 60 of 120 saved records were lost, as at 42cce5c. The [salvage of lost gaps](lost-gaps-keep-space.md) had brought that back.
- **Cause.** The store freed a segment on what it had found there at its start.
- **Fix.** It scans the lost gaps and the lost tail again, by the file's name, before it salvages, truncates or unlinks the segment. One intact entry keeps the file until the next start. No hole covers the block in which a lost tail begins.
- **Rejected.** Comparing sizes misses a sparse copy whose holes are filled.
- **Tests.** `internal/store/liverestore_test.go`, with three mutations. Half of its cases at first passed without the fix, because their restart was a power loss, which undid the unlink.
- **Cost.** Up to three more reads of a segment's lost data. A copy that is still running when the segment is freed writes to an unlinked file, and must be repeated.
