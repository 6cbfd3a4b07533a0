# A file got its name although its write had failed

- **Found by** a tester, a model that did not write the code, at 4e29e7c6 (`restore_names_unsynced_files.py`). After write errors, `restore` and `export` removed other files than the damaged ones, and a rerun found those in the page cache and exited 0.
- **Cause.** `syncfs` reports an error once, and also flushes the files of the next batch.
- **Fix.** The first error fails every file that has relied on a shared sync and has no name yet. Later files are synced one by one.
- **Rejected.** Reopening each file for its own `fsync`: an evicted inode forgets its error.
- **Test.** `TestFailedSyncFailsEveryFileWrittenBeforeItsEnd`.
- **Cost.** After an error, intact files of those batches are written again by the rerun.
