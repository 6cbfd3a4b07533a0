# Kept copies of different logs were taken for one

- **Found by** a tester, a model that did not write the code, at f30fe8d.
- **Symptoms.** A node that was restored from a backup and left again was told that its log was kept, but the keepers had stored only the bytes beyond their old copy: a mirror lacked 234 of 702 deletions. The logs of two leaves with an empty disk between them were merged into one copy. With the copies of the last leave lost, `fetch --all` and `verify` exited 0 with 247 of 494 deletions.
- **Cause.** A copy was identified by pruner and sender, and its content by file sizes.
- **Fix.** The manifest has the incarnation and each file's SHA-256, and its own SHA-256 names the copy. The auditor requires a copy from the incarnation of the departure, and every announced version of each file that cannot have expired. A request without `id` gets the latest leave.
- **Tests.** `TestForkedLogsAreStoredSeparatelyInOrderOfLeave`, `TestFetchAllComparesCopiesWithManifests`, `TestKeptLogWithoutIDIsTheLatestLeave`.
- **Cost.** Each leave takes the space of a whole copy, and a leaver reads its logs once more. A node that discards its log and leaves again without a deletion fails the audit until its old copies expire. A copy from 42cce5c records neither its leave nor its size, so no check of it is possible, and it gets a notice.
- **Failed attempts.** Requiring only the last leave's manifest passed a log whose first chain had never been handed over. Passing copies on in any order let a damaged one displace an intact one (`TestIntactCopyIsPassedOnFirst`).
