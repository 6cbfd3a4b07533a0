# K73: late pruning and late convergence

Found by a tester, a model that did not write the code, at 42cce5c.

## Seeds that converge late: fixed

- **Cause.** All 7 late seeds of about 2,700 waited for the scrub. It spent one interval on finding that a pass had ended, and another after the delay between passes. With `hour` = 1m, a cycle took 30 s in place of 20.
- **Fix.** A pass ends with its last batch, and the delay includes the interval.
- **Test.** `TestUnreadDamageIsRepairedWithin30Minutes`. Late seeds fell from 18 of 6,000 to none of 6,000 others, and their ceiling from 0.4% to 0.1%.
- **What remains** are request timeouts, which do not scale. In one seed, a leaver with an empty store waited 35 s beside a misbehaving member.

## Pauses end deferrals: fixed

[silent-members.md](../decisions/silent-members.md) has the fix, and `TestPauseEndsNoDeferral` tests it. These were the earlier attempts.

A successor cannot tell a paused holder from a dead one. The capacity model ran a rule that counts silent holders until their eviction; 1,000 nodes, 15 days, one run each:

| Silent holders that count | No pauses: keys under 5 copies | 5% paused: keys under 5 copies | Fewest copies | Late surplus | Mbit/s |
| --- | --- | --- | --- | --- | --- |
| **None** | 0.0058% | 0.0021% | 3 | 25% | 43 |
| 1 | 0.0096% | 0.0057% | 3 | 13% | 30 |
| 2 | 0.010% | 0.0097% | 2 | 7.2% | 23 |

Either rule costs copies in every network, and neither comes near the target of 1% late. Late pruning loses nothing, so the rule stayed.

A second attempt repeated the poll of a silent holder after a departure timeout, in place of 1/16 of a lease. That ends the symptom. But when the holder was destroyed instead,
the record stayed at 5 copies for 1.77 departure timeouts in place of 0.30 (simulator, one seed), so it was not kept.

## An fsync that takes a proof lifetime: open

The proofs must be synced before the deletion (P5), and the deletion must come within the proof lifetime (P4). So that fsync has to fit in the lifetime, and any fix weakens one of the two.
`TestKnownBugSlowLogSyncBlocksPruning` is expected to fail, and requires that pruning resumes with the disk.
`pruning_blocked` blamed other nodes for it. It now names the slow log, which that test requires too.

Such audits [no longer start](../decisions/grouped-audits.md#slow-fsyncs) while the latest fsyncs were slow.

Each such attempt leaves an intent without a deletion in the log, and on a full node that uses the reserve. This was read, not measured: at most 32 audits run at a time, each waits for 2 fsyncs, and their batches halve after each failure.
A disk whose fsync takes over 20 s also counts as hung meanwhile.
