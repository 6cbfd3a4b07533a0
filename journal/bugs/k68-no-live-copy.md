# K68: a benchmark reported a record with no live copy

- **Found by** a tester, a model that did not write the code, at 42cce5c, in [emulated-churn.md](../decisions/emulated-churn.md#full-runs).
- **Symptom.** An aborted run on 200 emulated machines had `fewest_live_copy_count` 0. Nobody checked its disks, which are gone, and e1c592c changed the count.
- **Cause.** A record counted from 3 s after its acknowledgement, in each node's last key list, and status replies took over 20 s. That gives 0 for an intact record. It cannot be shown that this was the only cause.
- **The changed count could hide a loss.** A record counted only once 5 lists showed it, so one that never had 5 copies, or lost them early, was never sampled. A stale list also kept counting deleted copies.
  A lasting loss would still have failed the final check of the disks.
- **Fix.** Every record counts from its acknowledgement. A copy counts in a sample only if its node showed it before, in a receipt or a list, and in the first list requested after it. A node that is killed in between has none.
- **Tests.** `TestNewRecordCountsFromItsAcknowledgement`, `TestStaleListCountsNoCopy`. They replace `TestRecordCountsOnceItsReceiptsAreListed`, which required the blind spot.

## On the disks

A temporary patch read and hashed every store throughout the faults, and counted a copy only if two consecutive passes found it. Nodes of b37840e, on 3 cores:

| Nodes; rings | Departures; pauses | Passes | Fewest copies on the disks | Of those, live | `fewest_live_copy_count` |
| --- | --- | --- | --- | --- | --- |
| 30; 4 | 18; 156 | 31 | 5 | 4 | 4 |
| 64; 32 | 16; 202 | 11 | 5 | 4 | 4 |

No record was lost, and the final checks of the disks passed; the second run was void by read latency. The first comparison of each run is left out: it included records that were acknowledged after the earlier pass had begun,
and showed 3 and 0 copies. The next one found the same records on 6 and 7 disks. 200 nodes were not run.
