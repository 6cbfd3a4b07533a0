# K133: most audits counted as failed

- **Found by** a model that did not write the code, in the [run on 1,000 nodes](../decisions/full-size-baseline.md): 77% of 242,000 audits counted as failed after a restart of 330 nodes.

## Waits counted as audits

- **Cause.** Both counters included each wait for a prover that ended without a ready cell, and each survey of a cell that had been blocked for a while. About 20,000 of the 186,000 failures had read a batch.
- **Fix.** Those events are `audit_wait_count` and `audit_waits_total`, which keep rising while surplus is blocked.
- **Test.** `TestWaitsAreNoFailedAudits`, which counted 28 failed audits in a minute without a challenge.
  `TestFailedAuditsDeleteNothing` had waited for two more failures, which were waits. It now requires a real failure, and two more failures or waits.

## Audits that did fail, and their cost

A second run on 1,000 nodes made 14 queries, 3 waits and 6 challenges for each audit of 0.6 MB. Reading and hashing were 10% of the pruners' processor time.

- **Causes.**
  1. On distant links every cell had a survey and the estimates, held queries and moves that were made for batches of 256 MiB. They grow with the delay, and so with the load that they cause.
  2. The window of small audits followed the pruner's own read speed, which is an assumed 100 MB/s until it has read. Audits left it after an eighth of the proof lifetime, so slow ones did not hold back further ones.
  3. A displaced member learns of its successor before the other provers do. Each of their refusals cost an exchange of tables.
  4. A cell whose members had become ready still drew on the retry budget, which during an overload admits one cell in 4 s. It then took a survey and an inventory.
  5. A wait exchanged no tables, so a prover that had missed a change blocked cells until its heartbeats found that.
- **No cause:** members that do not concern the cell. A challenge names only the group's ID, and the cell keeps its state while that stays.

No rule of a proof or a deletion has changed. A challenge that waits for the view is a delayed request: the checks of the group, the ticket of the disk check and the reads all follow that wait.

### Changes

Six nodes join 60 on 2 cores, with 32 rings, `hour` = 10m and about 5 records of 50 kB in a cell. Three nodes are paused at any time, for 5 to 20 s. A build-time patch delayed each reply by 80 ms.
The machine was shared, and positions differ between runs, so times vary by about a fifth. **The rows are single runs unless they list more**, and each adds to the one above.

| Change | Failed audits | Queries | CPU-s | Freed: half; 90%, s |
| --- | --- | --- | --- | --- |
| None | 10% | 35,500 | 54 | 22; 30 |
| 1. No survey and no estimates up to 2 MiB | 25% | 17,800 | 57 | 23; 30 |
| 2. The window starts at a sixth, and follows the audits' durations | 3% | 1,300 | 47 | 19; 21 |
| 3. A challenge waits up to 1 s for the prover's view | 6% | 2,600 | 48 | 20; 29 |
| 4. Refusals start a wait at once, and ready members need no budget or inventory | 3%, 4%, 5% | 800, 1,200, 1,500 | 49, 40, 45 | 20, 18, 20; 22, 23, 22 |
| 5. A busy prover is challenged again, and silent ones are pinged only after an eighth of the lifetime | 2%, 2% | 900, 900 | 45, 36 | 19, 16; 29, 22 |
| None, alternating with the last two runs of rows 4 and 5, on later code | 39%, 27% | 98,800, 118,700 | 60, 77 | 27, 34; 37, 47 |

**The first change alone is worse**, because the survey had also limited the load.

- Row 3 shows no gain in this table. It and the rule that the group's newest member is the spare were removed together in two further pairs without pauses.
  With them the newcomers proved 100 and 75 MB instead of 149 and 152, queries fell from 800 to 500, and failures from 0 and 12 to 0 and 1. The time did not change, because all nodes shared the cores.
- Row 4 shows in virtual time: a cell is pruned within 3 round trips of its sixth prover, also with an empty retry budget. On processes, 70 cells that had waited for 29 s were pruned within 1 s of the resumption.
- An awaited prover with another group now exchanges tables after 1 s, at most once a second. Only virtual time has measured that: 6 waits end within 1.3 s after one exchange, and none did without it.
- The status no longer names members that have become ready, or calls a resumed one "not responding".

| Other runs, one pair each unless stated | Before | After |
| --- | --- | --- |
| 6 of 60 return, as above: freed, s; CPU-s; failed | 25, 37, 46; 53; 30% | 15, 19, 26; 31; 4% |
| `audits_fail_in_join_wave.py`: failed; calls per success; s | 34%; 34.7; 66 | 6%; 7.2; 55 |
| `bench reclaim --nodes 14 --newcomers 6 --records 60000`, 3 pairs: s | 4.1, 3.6, 3.7 | 3.7, 3.7, 3.7 |
| Its proof bytes per byte freed | 3.3, 3.4, 3.8 | 3.2, 3.3, 3.4 |
| `bench return --nodes 14 --node-size 250MB --hour 5m --impaired`: s; failed audits | 3.8; 4 | 3.9; 0 |

The last `reclaim` run of the new build was void, with a read p99 of 52 ms, while tests ran on its cores.

### Cost

A tiny cell with 2 unavailable members now wastes up to 5 proofs once, where the survey wasted none. Two members that pause unnoticed show in the status after an eighth of the proof lifetime.
One that pauses unnoticed delays a tiny audit by under 1 s, and fails none.

### What failed, and what remains

- Starting with a narrow window from a round trip of 8 ms instead of 50, with longer delays after "busy" in surveyed audits too: 7.8% and 6.3% failed, against 7.3% and 5.5%. So the script's limit of 7% has little margin.
- **With all 90 nodes of that script on one journaled ext4 image, 64% failed before and 70% after.** In a trace of the new build, most proofs expired while the intent was synced. No schedule helps while fsyncs take most of the proof lifetime of 10 s. The script's figures above are from an image without a journal.
- On 1,000 nodes, most late pruners had a cell with 2 paused members. With 5% paused, 4.4% of the cells have those, and so 88% of the pruners of 47 cells. Six proofs of seven cannot avoid that wait.
- With rows 1 to 4, a return on 1,000 nodes made 157,000 queries instead of 661,000. Still, 22% of its audits failed, and 38% after the restart of 330. Row 5 and the awaited prover's exchange were not in that build.
- One signature for several cells, which needs a new log format, could save at most the 7% of a wave's processor time that proofs' signatures take.

### Tests

`internal/protocol/prune/tiny_test.go`, with the mutations of `test/mutation/tinyaudits_test.go`.
