# Open: after a recovery, the search for holders ends at 64 founders

- **Found by** the model that fixed [K109](k109-evicted-holder-behind-newcomers.md), by reading. It is reproduced in the simulator only.
- **Symptom.** Full newcomers block the pruning of 7 holders, and put them behind 66 members. The network is recovered, and the group restarts with space. It answers 404 although the holders run.
  The holders' pruning queries must be late for that. When they were not dropped, they reached the group at once, and no read got 404.
- **Cause.** Nothing shows where a founder of a generation was a holder before, so the true search radius is the ring. `ComputeSearchRadius` stops at 64.
- **Attempt: no limit.** It ends the 404 in the test. But every cell of the network then needs every member in one comparison, and any one eviction stops them all.
  With 140 founders, of which one crashed for good just after the recovery, 0 of 32 unwritten keys got 404 four departure timeouts later, against 17 of 32 with the limit (one seed).
  By arithmetic, each node would also contact every other, and with 1% of 1,000 members silent, 1 attempt in 23,000 would reach them all. Ordinary churn would keep a large recovered network at 503, so the attempt was undone.
- **Rejected, by reading.** A greater limit: the same bug with more joins, and more of that cost. A holder that withholds its answer to the snapshot until it has pruned: a full group then keeps every cell at 503.
- **Not tried.** Every node already waits for each member's first record of the generation. That record could state in its `Extension` that the store has keys behind 64 founders of the snapshot, and rule 3 would count such members at any distance.
  It needs no further message, but the mark has to outlast later records, evictions and a second loss of the table.
- **After `network accept-loss`** the search ends at 64 members of the latest snapshot, with the same 404. The simulator repeats that too.
- **Tests.** `TestKnownBugRecoveryForgetsHoldersBehind64Founders`, `TestKnownBugAcceptedLossForgetsHoldersBehind64Members`.
