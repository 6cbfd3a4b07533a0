# Open: a second rerun of rclone overwrites its backups

- **Found by** a tester, a model that did not write the code, at 9a345e2, in 3 of 3 runs.
- **Symptom.** A rerun of the documented command gets Ctrl-C, and the gateway stops during the next. 2 or 3 of 6 complete local files are then gone. The archive loses nothing.
- **Cause.** Ctrl-C leaves partial files, and the next run moves them over the complete ones in [the backup directory](rclone-rerun-deletes-copies.md).
- **Workaround.** Use a new `--backup-dir` for each run. No fix was attempted, and it has no test.
