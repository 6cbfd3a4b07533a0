# K88: blocked surplus had a rate, and a join counted as blocked

- **Cause.** The meter inferred a stall from pauses alone, so steps 20 s apart kept a rate for 40 s. And any failed attempt counted as "blocked", also one that met a newcomer that was catching up.
- **Fix.** There is no rate once all surplus is in failed cells and nothing was deleted for 1 s. A cell is `waiting` if it has a quorum once its holders have caught up, until the surplus is overdue.
- **Result.** 12 nodes joined 12 on 3 busy cores, once each: `pruning_blocked` was in 250 of 1,344 statuses before, and in 48 of 1,572 after. Those had expired proofs, which still count, or one late member, which has counted as waiting since. Joins of up to 6 nodes showed no failed attempt.
- **Rejected.** Leaving such cells out of `blocked_cells` would hide whom a leave waits for.
- **Tests.** `TestBlockedSurplusHasNoRate`, `TestOrdinaryJoinDoesNotBlockPruning`.
