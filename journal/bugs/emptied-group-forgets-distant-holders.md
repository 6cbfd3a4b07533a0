# Partly open: an emptied group forgot holders behind the 14 nearest members

- **Found by** a model that read the code. It was reproduced in the simulator only.
- **Symptom.** Three waves of 7 full newcomers displace the 7 holders of a record that does not fit, and the last wave then loses all 7 disks. The record got 404 although the 7 holders ran, until one handed it over.
  A hand-off needs space on the group, so without that the 404 lasted.
- **Cause.** Only the group names [such holders](full-newcomers-forget-holders.md). Without its lists, rule 3 asked the 14 nearest members, and none of those had the record.
- **Fix.** If fewer than 3 sources have a history of the cell, rule 3 also needs every member that can ever have been in its group, up to the 64th nearest active one.
  None is behind 7 founders that have always been active, so a network's first start asks nobody more. A full node adopts those with records as former holders, so reads find them.
- **Tests.** `TestEmptiedGroupFindsDistantHolders`, whose 2 cases failed on 6 of 6 seeds before the fix, `TestGroupWithoutHistoryNeedsDistantSources`, and three mutations.
- **Cost.** Such a comparison asks up to 64 active members in place of 14. A silent one among them keeps missing keys "unavailable" until it answers or is evicted.
- **Open.** The 404 remains if 3 of the group are restored from snapshots from before the write, and the others are emptied: `TestKnownBugRestoredGroupForgetsDistantHolders` is expected to fail.
  Those 3 cannot be told from restarted members, so the same rule would make each start of a grown network wait for 64 members in every cell. By reading, it also remains for holders behind the 64 nearest.
- **Rejected, by reading.**
  - A limit on full newcomers in a group. Two of them suffice to keep every displaced holder from its 6 proofs, and the other 5 then resolve those holders.
    A limit of one brings [K32](k32-full-returner-stays-joining.md) back, and newcomers that join at once cannot count each other.
  - A blocked pruner that has the group name it again. The group answers 404 until that message arrives, and any member could end the absent votes of a complete cell at any time.
