# Open: returners whose eviction nobody can verify skip the join

- **Found by** a reviewer, a model that did not write the code. The [fix for forged evictions](k70-three-members-forge-evictions.md) gave the evictions in `TestReturnersDoNotOutvoteTheirEvictions` valid signers, so no test had signers that every node forgot before the upgrade.
- **How it shows.** 10 of 17 members return together, and none knows of any of their evictions. They cannot adopt those. After a lease duration they [assume them](tied-eviction-dispute.md), raise their incarnations and catch up like emptied disks.
  None holds a lease before that. But they are active at once instead of joining, so a group with 3 of them has no write quorum until they have caught up or stepped back.
- **Why no rule avoids it.** 10 honest members that restart get the same messages if the other 7 collude and forge those evictions. If they stepped back to joining, the 7 would be every group, and could answer 404 for any record.
  Only the signers' certificates tell the two apart, and no node has them.
- **Rejected.** Adopting only the node's own eviction, and only after a lease duration without a lease: the 7 can deny the lease for as long as they like after such a restart.
- **Tests.** `TestReturnersAssumeEvictionsWithForgottenSigners` checks that the returners get no lease with the evicted incarnation, keep no complete cell or history, and return. `TestKnownBugReturnersWithForgottenSignersSkipTheJoin` has the earlier assertion, and is expected to fail. `TestDisputeTally` has the tally without signers.
- **Remedy.** After one [`network recover`](../decisions/network-recovery.md), they join: `TestReturnersWithForgottenSignersJoinAfterARecovery`.
  So they do after two [membership snapshots](../decisions/retirement.md): `TestReturnersWithForgottenSignersJoinAfterTwoSnapshots`.
