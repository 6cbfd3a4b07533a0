# Faults of `export` and `restore` in shared and resumed directories

Found by two testers, models that did not write the code, in the fixes of K129.

| Effect | Cause | Fix | Test |
| --- | --- | --- | --- |
| A resumed export named a file whose write had failed, and exited 0. aa26e3ce does too. | A killed `fsync` had consumed the error, and the rerun verified the failed pages in the cache. | A leftover is synced and dropped from the cache before it is compared. macOS has no such call. | `TestResumedFileIsVerifiedFromItsDevice` |
| Two runs replaced each other's files above 64 KiB. | The check for an existing name and the rename were one step only within a process. | Every rename is exclusive where the filesystem supports that. | `TestExclusiveRenameReplacesNoFile` covers the call; only a script with two processes shows the race. |
| A partial file stayed once another run had finished that name. | Leftovers were removed only before a write. | They are also removed beside a file that matches. | `TestRerunRemovesTheLeftoverOfAPresentFile` |
| A rerun deleted an archived file that is named like a partial one. The fix above made that certain. | Any such name was a leftover. | A name that the tree or the manifest lists is kept. `restore` reads its manifest as a stream, so it removes leftovers at its end, apart from that of a large file that it writes: a third tester showed that it needs that space. | `TestArchivedFileIsNoLeftover`, `TestCreateGetsTheSpaceOfItsLeftoverAtOnce` |
| Another user's partial file stayed. | Its lock was tested through a descriptor for writing. | A descriptor for reading suffices. | Only a script, as it needs two users. |
