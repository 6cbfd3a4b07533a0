# rclone exited 0 with old bytes, or with an index in place of a directory

- **Found by** a tester, a model that did not write the code, at 9f7c061. A second copy into the same directory kept every changed file's old bytes, and the source `:http:letters` gave one HTML file.
- **Cause.** With `--http-no-head`, the fix of [K15](k15-rclone-omits-files.md), rclone knows no size or time, so every existing file looks unchanged. It also takes a source without a final slash for a file, and follows the redirect to the index.
- **Fix.** The documented command has `--ignore-times`. A `GET` of a directory without the final slash gets 400 if its `User-Agent` is rclone's.
- **Test.** `TestDocumentedRcloneCommandLeavesNoOtherBytes`.
- **Cost.** A rerun of rclone, and each of its own retries of a whole copy, transfers every file again.
