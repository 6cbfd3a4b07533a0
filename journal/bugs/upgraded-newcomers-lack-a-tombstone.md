# An upgrade raises an alarm for an eviction from before the newcomers' joins

- **Found by** a tester, a model that did not write the code, on real processes at a290af8 (3 of 3 runs; 1 of 1 with a restart on 42cce5c alone). **Open.**
- **Symptom.** Under 42cce5c or edc7aa7, a member that is not a founder is evicted and repaired. Then 24 join, and 4 of the 7 founders leave. After a clean upgrade, 9 of 27 members report `possible_loss` for it, and 11 to 15 of 128 unwritten keys get 503. On 32 rings all 24 newcomers report it. Saved records are readable.
- **Cause.** Those releases gave newcomers no tombstones. After the restart a founder outside the group names the eviction, and no member of the group accounts for it (`Source.accountsFor`), so the cell stays incomplete. A node pulls tombstones only once it is complete again (`mayPullTombstones`).
- **Remedy.** Revoke the evicted member. In 4 of 4 runs on real processes at c878e73, all members were synchronized within 2 s, without the alarm, and all 128 keys got 404, also after another restart of all. In 2 of them the gateway lacked the tombstone.
- **Failed attempt.** Pulling tombstones during a catch-up. The simulator still shows the bug with 10 of 10 seeds: by reading, the node must then count the evicted member as a former holder, which nobody can resolve.
- **Why it is open.** A newcomer cannot tell whether it completed its keys after that eviction. Assuming so could turn this 503 into a wrong 404.
- **Test.** `TestKnownBugUpgradedNewcomersLackAnOldTombstone` drops the tombstone pulls until the restart. The control is `TestRestartOfNewcomersWithAnOldTombstoneRaisesNoAlarm`.
