# Fresh seeds between two large campaigns

Campaigns from seed 93,000,000 on followed the code from 6ac09d0 to 1c66dc2: 55,400 seeds with one ring, about 1,850 with 32, and 8,700 with faults forced towards earlier failures.
Those included 3,100 with the three faults of [seed 79400217](forgotten-evictions.md), which had failed once in about 10,000, so its absence shows little. Three seeds failed, all with one ring.

| Seed | Check | Cause | Result |
| --- | --- | --- | --- |
| 93001909 | `convergence` | The only copy of a failed write was damaged. | [The check was wrong.](unavoidable-results.md) |
| 93014013 | `proof-quorum` | A member at position zero left. The name of its kept log was the zero value, which stood for the keeper's own log, so its files went into that directory. | The own log is now a nil name. I first blamed the check, for reading kept logs, which it does not. |
| 93705431 | `catch-up` | **A wrong absent vote**, described below | Fixed |

## A key list from another disk than the report

Two sources reported themselves complete, with 6 records. They restarted from snapshots that lacked one, fetched another, and 0.7 s later listed 6 keys. The asker compared only the counts, and took them as covered.
With the 2 members that had missed the write, that made 4 complete sources without the record. The 200,800 earlier seeds had not met the case.

| Option | Verdict |
| --- | --- |
| Require that the lists reproduce the summary's fingerprint | Every concurrent write would fail the comparison. Not built. |
| Ask for the report again after the lists | One more round trip, and it misses a source that has completed again by then. Not built. |
| Summaries and lists carry a value that changes at each start and each detected loss | Chosen: 9 bytes per answer. |

`TestListFromARestoredDiskDoesNotCoverASource` gives the wrong vote on 8 of 8 seeds without it, and on none with it. The comparison of counts stays, for a member that leaves the group and prunes meanwhile.

## The seven failures of the first campaign

Three were [alarms that rule 2 now avoids](faulty-holders.md), and three [discards that no store can avoid](unavoidable-results.md).
In 92023209 a slow catch-up that fetched 1,309 bytes counted as 11 s of fetching. The node stepped back to `joining`, and was active again before the next check could reset that time, so it repeated the step every second.
`TestOnlyALargeCatchUpStepsBack` covers [the new rule](congestion.md).

## A successor that lies

Seed 97084295 of the next large campaign, with one ring at 1c66dc2, failed `not-found`. A record was on exactly 5 members, which were all stopped. After 2 evictions a test double entered the group, and claimed to be complete with an empty store.
With the 2 honest members that had missed the write, rule 1 completed the cell.

The threat model counts a liar among the 2 members that may lack a record, but the exemption expressed that as "fewer than 5 honest holders", which assumes that the liar was in the group of the write.
It now also subtracts each liar that was outside that group and can have entered it. **The check has become looser**, the seed counts as a failure at 1c66dc2, and the wrong answer remains possible with a dishonest member.
Requiring 4 complete sources would stop one liar but not two, and would end rule 1 for a group with 4 restarts. It was not built.

## A simulated disk with more blocks than its size

Seed 98010489, with 32 rings at 1c66dc2, failed `convergence`: a node on a full filesystem could not log an intent even after it had given up all its ballast.
It had truncated its membership log of 884,736 bytes without an fsync. The fault then set the filesystem's size to the 659,456 bytes in use, and a power loss undid the truncation, which left 1,175,552 bytes allocated.

A journaling filesystem reuses blocks only after their release is committed, so no real disk reaches that state. Where a power loss exceeds the simulated size, the size now grows by the restored blocks.
No check and no node code changed, but the fault is milder in that case, and the seed counts as a failure at 1c66dc2.

At 2442449, seed 772000128 on 32 rings fails `convergence`. A dishonest member answers "busy" to the hand-over of a log, and no other accepts it. The leaver retries for the documented hour, which exceeds the limit of the check, and departs 6 s after that limit.

At 6d52067, seed 9400702 on 32 rings fails `convergence`. 2 newcomers are destroyed while all 8 founders leave. The second eviction takes 106 s, and then raises `possible_loss`, after the time at which the simulated authority revokes.
Both are known issues: a loss just after many joins, and leavers beside a destroyed member. No record was lost. At 2442449 that seed draws other faults, and passes. No check was changed.
