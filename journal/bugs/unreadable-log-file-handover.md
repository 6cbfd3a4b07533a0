# One unreadable log file kept the other files from auditors

- **Found** during the work on a tester's reports at f30fe8d. The tester is a model that did not write the code.
- **Symptom.** After a flipped bit on btrfs, a leaver handed over no later file, and `fetch` copied no earlier one.
- **Cause.** Both loops ended at the first read error.
- **Fix.** Both continue with the next file. The leaver raises an alarm, and `fetch` exits 1.
- **Tests.** `TestUnreadableLogFileBlocksNoOtherFile`, `TestFetchAllComparesCopiesWithManifests`.
- **Cost.** A node that stops during a fetch can cost 8 timeouts.
- **Failed attempt.** Continuing within the files of an earlier leave left a permanent gap in the mirror (`TestFailedDownloadFromEarlierLeaveLeavesNoGap`).
