# Open: an emptied group forgets holders behind the 14 nearest members

- **Found by** a model that read the code. It was reproduced in the simulator only.
- **Symptom.** Three waves of 7 full newcomers displace the 7 holders of a record that does not fit, and the last wave then loses all 7 disks. The record gets 404 although the 7 holders run, until one hands it over.
  A hand-off needs space on the group, so without that the 404 lasts.
- **Cause.** Only the group names [such holders](full-newcomers-forget-holders.md). Without its lists, rule 3 asks the 14 nearest members, and none of those has the record.
- **Test.** `TestKnownBugEmptiedGroupForgetsDistantHolders` is expected to fail. It holds hand-offs back until the read, and then requires one. It repeats the loss up to 12 times, because the group found the holders in 3 of 12 seeds. With two waves, the group found the holders.
- **Rejected, by reading.**
  - A limit on full newcomers in a group. Two of them suffice to keep every displaced holder from its 6 proofs, and the other 5 then resolve those holders.
    A limit of one brings [K32](k32-full-returner-stays-joining.md) back, and newcomers that join at once cannot count each other.
  - Asking every member when no source has a history. That is also the state of every cell at a network's first start, and it is safe only if any silent member, however far, blocks the cell.
