# After a recovery, the search for holders ended at 64 founders

- **Found by** the model that fixed [K109](k109-evicted-holder-behind-newcomers.md), by reading. It is reproduced in the simulator only.
- **Symptom.** Full newcomers block the pruning of 7 holders, and put them behind 66 members. The network is recovered, and the group restarts with space. It answers 404 although the holders run.
  The holders' pruning queries must be late for that. When they were not dropped, they reached the group at once, and no read got 404.
- **Cause.** Nothing shows where a founder of a generation was a holder before, so the true search radius is the ring. `ComputeSearchRadius` stops at 64.
- **Attempt: no limit.** It ends the 404 in the test. But every cell of the network then needs every member in one comparison, and any one eviction stops them all.
  With 140 founders, of which one crashed for good just after the recovery, 0 of 32 unwritten keys got 404 four departure timeouts later, against 17 of 32 with the limit (one seed).
  By arithmetic, each node would also contact every other, and with 1% of 1,000 members silent, 1 attempt in 23,000 would reach them all. Ordinary churn would keep a large recovered network at 503, so the attempt was undone.
- **Rejected, by reading.** A greater limit: the same bug with more joins, and more of that cost. A holder that withholds its answer to the snapshot until it has pruned: a full group then keeps every cell at 503.
- **Rejected, by reading.** A flag "I have keys behind 64 members": the joins of others make it false while its member is paused, and its absence would allow the 404.
  Keeping the answers of distant members: every node would contact every other once, and an eviction before that stops every cell.
- **After `network accept-loss`** the search ended at 64 members of the latest snapshot, with the same 404.

## Fix: extents

After either event, each member signs an extent into the second byte of its record's `Extension`: the logarithm of a distance from its ring points that contains its stored keys and its range.
Behind the 64, rule 3 leaves out only the members whose extents exclude the cell. A record without one excludes nothing, so a lost, late or dropped extent gives 503. A tombstone keeps its extent.

- **Safety.** Every member that counted before still counts. A member gains keys only in its range, and the joins of others only shrink that. An extent shrinks only after the keys are pruned, with 6 proofs, and a comparison uses the table from before its first request.
- **What remains.** A wider extent is published just after the view that needs it, and not before. So each is twice what is needed. A stale one would take a range that doubles in one view, a write there, a crash before the record spreads, and then 64 members in front that had founded the generation or are in the accepted loss's snapshot.
- **Cost.** One more record from each member after the event, all at once, and one whenever its range doubles. Networks under 64 active members, and those without either event, publish none.
  A member without an extent, such as one of aa26e3ce, is asked by every cell that needs rule 3 without checkpoints, and its eviction keeps those at 503 until `revoke --accept-loss`. After an accepted loss, that includes each member that was silent or evicted between the latest snapshot and the acceptance.
- **Tests.** `TestRecoveryFindsHoldersBehind64Founders` and `TestAcceptedLossFindsHoldersBehind64Members` fail without the fix. `TestDistantEvictionAfterARecoveryStallsNoCell` fails as the first attempt did if no extent is published. `TestSelectExtent`, and four mutations.
