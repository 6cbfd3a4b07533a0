# K157: a retired eviction failed every later `fetch --all`

- **Found by** a model that did not write the code, on real processes.
- **Symptom.** "The node has left, and no member keeps the log", on every rerun, for a member that had crashed.
- **Cause.** A node that the gateway no longer listed counted as a leaver, unless an earlier fetch had seen its eviction.
- **Fix.** Before it reports that, the fetch looks the node up in the directory's network logs. If one has its departure, and no notary last had it leaving, it was evicted.
- **Rejected.** A notice for every unlisted node would hide the loss of a leaver's log.
- **Limit.** A member that crashes during its leave, and is retired before the next audit, still gets the error, which says that it may have been evicted.
- **Cost.** A fetch with such a node reads the directory's network logs once more, without signature checks.
- **Test.** `TestRetiredEvictionIsNoLostLeave`.

## A bug of this fix: a short leave counted as an eviction

- **Found by** a model that did not write the fix, on real processes.
- **Symptom.** `fetch --all` exited 0 for a retired leaver whose kept copies were lost, with 188 deletions.
- **Cause.** Notaries read their tables every 150 s, so a shorter leave had no leaving entry. Nor had one while they were down.
- **Fix.** A notary writes a leaving entry before the absent one of a member that has left. The fetch needs a log with the departure itself.
- **Rejected.** To keep the error whenever a head is missing would accuse every evicted member that pruned after the last audit.
- **Limits.** A log of aa26e3ce still has no entry for a short leave. An eviction between two logs of every notary gets the error.
- **Cost.** One more entry per short leave: 38 bytes, and 4 per ring if there are several.
- **Tests.** `TestEveryLeaveHasALeavingEntry`, `TestDepartureThatNoNotaryHasRecordedIsNoEviction`, and `TestKnownBugShortLeaveUnderOldNotariesCountsAsAnEviction` for the first limit.
