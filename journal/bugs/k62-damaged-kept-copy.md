# K62: one damaged kept copy failed a leaver's log

- **Found by** a tester, a model that did not write the code, at 42cce5c. `damaged_kept_copy.py`.
- **Cause.** The fetch took the first of the longest copies, and a rerun compared only sizes. One keeper's failed listing also ended the fetch.
- **Fix.** It takes the first copy whose checksums and signatures hold, and a rerun replaces a damaged local file by an intact one with the same entries.
- **Test.** `TestIntactKeptCopyReplacesDamagedOne`.
- **Cost.** Signatures of kept files are checked at download, and a rerun reads the local copies of leavers' logs.
