# A revoked node handed over to groups that no longer existed

- **Found by** a tester, a model that did not write the code, at f30fe8d. After members had left or been evicted, the hand-over never ended, and records of the revoked side could stay at 404.
- **Cause.** Tombstones travel in replies to pushed records, and a revoked sender got a reply only for its own. Its table also keeps evictions that the network never accepted.
- **Fix.** Each pass takes its groups from a verified copy of a random member's table. Receivers refuse keys that are not theirs, so a stale copy only delays it. A revoked sender also gets the tombstones.
- **Test.** `TestHandOverFollowsMembershipChanges`.
- **Cost.** One list of the table's versions per pass.
