# One liar hid a record on evicted members after the loss of their successors

- **Found by** reading, in a search for the rest of [K69](k69-lying-successor.md), and reproduced in the simulator.
- **How it showed.** The 7 holders of a record were evicted, and their 7 successors destroyed and revoked. One member of the next group claimed to be complete, and reads got 404.
- **Cause.** Under rule 3 any one source could account for [an eviction that no ledger names](../decisions/forgotten-evictions.md).
- **Fix.** It can do so only if it is in the group, where alone an honest member has a history, and 3 sources have completed the cell with their present disks.
- **Rejected.** Requiring 3 sources that know the eviction. Members that joined under an earlier release have no older tombstones, so an upgrade would leave their groups undecided.
- **What remains.** If the successors are restored to snapshots from before the holders joined, they have a history and no tombstone. They and a liar among them then report what an upgraded group with one older member does, so a rule must answer 503 in both cases or 404 in both.
  `TestKnownBugLiarInARestoredGroupHidesARecord` is expected to fail. In the simulator that gave a wrong 404 in 1 of 10 seeds, as did a liar outside the group before it was excluded.
- **Tests.** `TestLiarsAccountForNoForgottenEviction`, `TestTwoSourcesWithAHistoryAccountForNoEviction`, `TestSourceOutsideTheGroupAccountsForNoEviction`, `TestLiarOutsideARestoredGroupHidesNoRecord`.
- **Cost.** Where 5 of a group are replaced or emptied before they can complete, the other 2 no longer rule out an old eviction nearby. Missing keys get 503 until that member is revoked too.
  `TestKnownBugFiveReplacedMembersNearAnOldEviction` shows it. The 2 survivors send what the 2 liars of the first test do, and the 5 others have no knowledge of their own, so a rule that accepts the former brings the 404 back.
- **Fixed later.** With [range checkpoints](../decisions/range-checkpoints.md), no other source's history accounts for an eviction. The regression test is `TestLiarInARestoredGroupHidesNoRecord`.
- **Independent check: refuted.** A model that did not write the argument found that nothing requires 404 from the upgraded group. A prototype that needed 3 accounting sources also ended the wrong answer, but the checkpoints made it unnecessary.
