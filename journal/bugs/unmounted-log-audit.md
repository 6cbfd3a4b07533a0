# A member with an unmounted disk served an empty log as complete

- **Found by** a tester, a model that did not write the code.
- **Symptom.** After a lazy unmount or a rename of a running pruner's data directory, `fetch --all` exited 0 with none of its deletions.
- **Cause.** The listing skipped each file whose path did not exist, as if it had just expired.
- **Fix.** It skips a file only if the directory no longer lists it, and otherwise fails. `fetch` without `--all`, which took the missing directory for an empty log, now checks that listing too.
- **Tests.** `TestUnmountedLogIsNotListedAsEmpty`, `TestFetchOfOneNodeReportsLostLog`.
- **Cost.** None.
