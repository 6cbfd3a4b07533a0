# A second rerun of rclone overwrote its backups

- **Found by** a tester, a model that did not write the code, at 9a345e2, in 3 of 3 runs.
- **Symptom.** A rerun of the documented command got Ctrl-C, and the gateway stopped during the next. 2 or 3 of 6 complete local files were then gone. The archive lost nothing.
- **Cause.** Ctrl-C leaves partial files, and the next run moved them over the complete ones in [the backup directory](rclone-rerun-deletes-copies.md).
- **Fix.** The documented command draws a random backup directory below `replaced` for each run. It uses `mktemp -u`, because `mktemp -d` fails on a full disk, and an empty `--backup-dir` disables the backups.
- **Test.** `TestTerminatedRerunsOfDocumentedRcloneCommandKeepACompleteCopy`. All rclone tests pass the documented line to `sh`.
- **Cost.** Each rerun keeps up to one more copy of the tree, until the user deletes `replaced`.
