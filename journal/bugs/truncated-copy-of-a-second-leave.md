# A truncated copy of a second leave under 42cce5c passes the audit (open)

- **Found by** a model that did not write the code, testing [the check for truncated copies](truncated-log-without-a-manifest.md).
- **Symptom.** Under 42cce5c a node leaves, returns, and leaves again with a truncated copy. On real processes, `fetch --all` then exits 0 with a notice, each in 2 of 2 runs:
  1. if the node is revoked and the mirror is longer than the copy, with 11,401 of 34,203 deletions missing. A fresh mirror fails;
  2. if a complete copy of the first leave is longer than that of the second, with 9,617 of 28,851 missing.
- **Cause.** Copies without a manifest have no incarnation, so the audit takes the longest for the latest. A truncated second leave looks like a truncated first one that a later fetch or leave has completed.
- **Failed attempts.** Checking the copy although the mirror is longer reports case 1, and checking the shortest copy reports case 2. Each also fails the audit of such a completed log,
  as `TestRevocationDoesNotHideATruncatedCopy` and `TestTruncatedCopyWithoutManifestIsIncomplete` showed.
- **Workaround.** Verify the leaver's own `prune-log/`. Copies with a manifest are not affected.
- **Test.** `TestKnownBugTruncatedCopyOfASecondLeavePasses` is expected to fail.
