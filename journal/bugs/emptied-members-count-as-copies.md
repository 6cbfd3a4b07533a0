# `network status` counted 5 live copies of records that had none

- **Found by** a tester, a model that did not write the code. 5 members of a group replaced their disks while the other 2 were down. The status was "warning", with "at least 5 live copies".
- **Cause.** A member reported an incomplete cell as held. It reaches that state once it has what the reachable members have, even if they are as empty as it is.
- **Fix.** Until a node that started with an empty store has been complete everywhere, an incomplete cell counts only if it has been complete since.
- **Tried first.** The same rule on every node. A second tester showed that a recovery, which loses that history and leaves every cell incomplete, then reported no copy of any key. A third showed the same for nodes in their first process, when the rule lasted as long as that; only its script covers that case.
- **Limit.** An emptied member that has stored a record and restarts counts as a copy again. The absent holders' eviction then raises `possible_loss`.
- **Cost.** A newcomer in an undecided cell counts as no copy, although it may have every record.
- **Test.** `TestEmptiedMembersAreNoCopiesOfWhatStoppedMembersHave`, with a mutation.
