# K157: a retired eviction failed every later `fetch --all`

- **Found by** a model that did not write the code, on real processes.
- **Symptom.** "The node has left, and no member keeps the log", on every rerun, for a member that had crashed.
- **Cause.** A node that the gateway no longer listed counted as a leaver, unless an earlier fetch had seen its eviction.
- **Fix.** Before it reports that, the fetch looks the node up in the directory's network logs. If no notary last had it leaving, it was evicted.
- **Rejected.** A notice for every unlisted node would hide the loss of a leaver's log.
- **Limit.** A member that crashes during its leave, and is retired before the next audit, still gets the error, which says that it may have been evicted.
- **Cost.** A fetch with such a node reads the directory's network logs once more, without signature checks.
- **Test.** `TestRetiredEvictionIsNoLostLeave`.
