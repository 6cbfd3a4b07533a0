# An interrupted rerun of rclone deleted complete local files

- **Found by** a tester, a model that did not write the code, at 6979674. If the gateway stopped during a rerun, rclone 1.60.1 exited 5 and had deleted 3 or 4 of 6 correct files.
- **Cause.** With [`--ignore-times`](rclone-keeps-other-bytes.md), it overwrites each file in place, and deletes it if the transfer fails.
- **Fix.** The documented command has `--backup-dir replaced`, so the earlier copy is moved there first.
- **Test.** `TestInterruptedRerunOfDocumentedRcloneCommandKeepsCompleteCopies`.
- **Cost.** A rerun needs up to twice the disk space until the user deletes `replaced`.
