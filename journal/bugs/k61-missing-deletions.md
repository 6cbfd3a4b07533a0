# K61: `fetch --all` missed a lost log, and reported an intact one

- **Found by** a tester, a model that did not write the code, at 42cce5c. `missing_count_unreported.py`, `unreadable_log_at_start.py`.
- **Cause.** The log was compared with `prune-totals` once, at the start, even if it could not be read then. The false difference was added to the totals for good. A leaver handed no count over.
- **Fix.** The comparison waits until the log has been read. Each listing, and an hourly check, also compares the open log with its files. The count is part of a leaver's manifest.
- **Test.** `TestUnreadableLogIsComparedOnlyOnceItHasBeenRead`, `TestOpenLogCountsLostDeletions`, `TestLeaversMissingDeletionsAreReported`, `TestAuditReportsLogThatRunningNodeOrLeaverHasLost`.
- **Cost.** One `stat` for each listing. Totals that 42cce5c has inflated stay so until the operator deletes `prune-totals`.
- **Second fix.** A node whose log is deleted counts as a failed disk, and since the fix of K33 stays evicted, so nobody asked it. `fetch --all` now also asks the 256 members that were evicted last (`TestAuditReportsLogThatEvictedNodeHasLost`). One that has stopped costs up to 10 s, 32 at a time, and is no failure: otherwise no network with an eviction would pass.
