# Leaves before the newcomers' first comparisons raise `possible_loss`

- **Found by** the model that examined [a tester's find](leaves-after-old-evictions.md), in the simulator, after the fix of that find. **Partly open.**
- **Symptom.** After 6 repaired evictions, 3 members join, and 4 others leave. If the active newcomers' comparisons fail until 0.2 s into the leaves, the alarm stayed on 9 of 12 seeds, and otherwise on none.
  The tester's script, which forces no such order, did not show it on real processes in 7 runs.
- **Cause.** A newcomer names the old evictions as former holders in the keys that it has not copied. The leaves merged such keys with copied ones, so its copy resolved nothing, and it adopted those holders for the whole cell.
  Fewer than 3 members of the group had then completed it. Rule 1 needs 3, and since cc5f92b so does rule 3, because [one source could lie](liar-accounts-for-evictions.md).
- **Fix.** Before it adopts evicted holders, a newcomer divides the cell where its copies end. The rules are unchanged.
- **Test.** `TestCopiesOfNewcomersResolveOldEvictionsAfterLeaves` runs the scenario. `TestCopiesOfAJoinSplitACellDuringTheCatchUp` detects the mutation.
  Since 697def3 compares incomplete keys separately, seed 1 of the scenario passes without the division too. The test therefore runs seeds 1 to 8, of which 4 fail without it and none with it.
- **Cost.** One more comparison for each part, within the same limit of 32 divisions.
- **Remained.** On 1 of the 12 seeds the alarm stays: `TestKnownBugLeavesJustAfterJoinsNearOldEvictions`. Displaced members that have entered the group again report `DiskUnverified`.
  With the 4 leavers that makes at least 5 faulty holders, so the newcomer fails rule 2 although it has resolved the evictions. [Leavers cannot be trusted](k74-undecided-cells.md), and no change of a rule was tried.
- **Fixed later** by [range checkpoints](../decisions/range-checkpoints.md). The regression test is `TestCopiesOfNewcomersResolveOldEvictionsAfterLeaves`.
