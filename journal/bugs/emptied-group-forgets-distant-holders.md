# An emptied group forgot holders behind the 14 nearest members

The remaining cases below are fixed by [K108](k108-unlisted-distant-holder.md) and [K109](k109-evicted-holder-behind-newcomers.md).

- **Found by** a model that read the code. It was reproduced in the simulator only.
- **Symptom.** Three waves of 7 full newcomers displace the 7 holders of a record that does not fit, and the last wave then loses all 7 disks. The record got 404 although the 7 holders ran, until one handed it over.
  A hand-off needs space on the group, so without that the 404 lasted.
- **Cause.** Only the group names [such holders](full-newcomers-forget-holders.md). Without its lists, rule 3 asked the 14 nearest members, and none of those had the record.
- **Fix.** If fewer than 3 sources have a history of the cell, rule 3 also needs every member that can ever have been in its group, up to the 64th nearest active one.
  None is behind 7 founders that have always been active, so a network's first start asks nobody more. A full node adopts those with records as former holders, so reads find them.
- **Tests.** `TestEmptiedGroupFindsDistantHolders`, whose 2 cases failed on 6 of 6 seeds before the fix, `TestSuspectGroupNeedsDistantSources`, and three mutations.
- **Cost.** Such a comparison asks up to 64 active members in place of 14. A silent one among them keeps missing keys "unavailable" until it answers or is evicted.
- **Second symptom.** The 404 remained if 3 of the group are restored from snapshots from before the write, and the others are emptied.
  Those 3 cannot be told from restarted members, so the same rule would make each start of a grown network wait for 64 members in every cell. By reading, it also remains for holders behind the 64 nearest.
- **Rejected, by reading.**
  - A limit on full newcomers in a group. Two of them suffice to keep every displaced holder from its 6 proofs, and the other 5 then resolve those holders.
    A limit of one brings [K32](k32-full-returner-stays-joining.md) back, and newcomers that join at once cannot count each other.
  - A blocked pruner that has the group name it again. The group answers 404 until that message arrives, and any member could end the absent votes of a complete cell at any time.

## Second fix: the group lists a blocked holder's keys

A holder that cannot prune already queries or awaits the members that block it. If it is behind the 14 nearest, such a member lists its keys once per start, and keeps 8 bytes for each that it lacks (`protocol/surplusindex`, at most 32 MiB).
It never votes those absent, and names the holder in its reply, so the read gets the record at any distance. There is no new method, timer or saved state. A liar can make only the keys that it lists "unavailable", and delay another miss by 2 s.

- **Tests.** `TestRestoredGroupLearnsOfDistantHolders`: 200 while the holders run, 503 once they stop, and 404 for an unwritten key. Each of the three parts has a mutation.
- **Wrong guess.** The first test of the remaining case gave 503: displaced members still had their index. The script now restarts them. In 4 of 12 seeds the group also sees the holders' exits in its gossip, so the script takes the first seed in which it does not.
- **Rejected.** Marking the keys as unfetchable: each complete comparison clears that set, and it does not tell a read whom to ask.
- **What remained.** The group answered 404 until a holder had reached it.

## Third fix: rule 3 always needs the distant members

The exception for 3 sources with a history was the wrong rule, because a snapshot has a history too. It is gone. `TestRestoredGroupLearnsOfDistantHolders` now first requires 503 while the holders are cut off, and tests the index after their eviction and return.

- **Cost, by arithmetic.** Where 5 of a group are suspect at once and no 7 founders are near, missing keys wait for 64 members in place of 14. With 5% silent, one attempt reaches them all in 4% of the cases, against 49%. Receipts and proofs do not wait.
- **Open.** Holders behind the 64 nearest: `TestKnownBugRestoredGroupForgetsHoldersBehindTheDistantMembers`. Asking every member would end it, so it is no limit of the fault model.
- **Rejected, by reading.** A flag on full newcomers, so that they do not count towards the 64: two of them block the pruning, and any others then displace the holders.

A model that did not write the index read it, and found one more way into that open case. While a listing runs, or beyond 262,144 keys, only the record itself refutes the absent votes, so a holder with a failed download still gives 404.
Believing such a holder would let any one member end the absent votes of the whole network.
