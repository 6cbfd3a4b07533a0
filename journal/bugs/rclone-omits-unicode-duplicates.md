# The documented rclone command left out names that differ only in Unicode normalization

- **Found by** a tester, a model that did not write the code, at 3940a40, and also at 42cce5c. With `Zürich` in NFC and NFD in one directory, rclone 1.60 copied 10 of 20 files, printed a notice, and exited 0.
- **Cause.** rclone normalizes names before it compares them, and skips a duplicate. The gateway's index is right.
- **Fix.** The documented command has `--no-unicode-normalization`.
- **Test.** `TestDocumentedRcloneCommandCopiesEveryName` takes the command from the manual, and runs it if rclone is installed.
- **Cost.** None.
