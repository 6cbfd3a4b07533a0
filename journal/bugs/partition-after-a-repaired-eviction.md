# A healed partition raises an alarm for a repaired eviction

- **Found by** a tester, a model that did not write the code, on real processes at 0b208eb (3 of 3 runs on 32 rings, and 1 of 1 at 42cce5c).
- **Symptom.** 1 of 15 members is evicted and repaired. Then 5 of the other 14 are partitioned, are evicted, and return with their disks. A scaled hour later the 5 still report `possible_loss` for the first member, and 1 to 3 of 300 unwritten keys get 503. Saved records are readable and have 7 copies.
- **Cause.** An evicted node has no responsibility, so `Ledger.SetResponsibility` drops its history. In a group with all 5, only 2 members keep theirs. `hasCredibleHistory` needs 3, so `isForgotten` counts the old eviction. In a build that keeps the history, the test does not show the bug.
- **Remedy.** Revoke the member that the alarm names.
- **Why it stayed open.** Keeping the history is no fix by itself: a node may prune the keys outside its responsibility, and would then vouch for records that it lacks. That could turn this 503 into a wrong 404. No other fix was tried.
- **Test.** `TestKnownBugPartitionAfterARepairedEviction`, whose script shows it on 10 of 10 seeds. The control, `TestSmallPartitionAfterARepairedEvictionRaisesNoAlarm`, partitions 2 members (0 of 10).
- **Fixed later** by [range checkpoints](../decisions/range-checkpoints.md). The regression test is `TestPartitionAfterARepairedEvictionRaisesNoAlarm`.
