# Where the time goes: the main job on 1,000 nodes and 100 machines

The baseline for work on speed: one run of aa26e3ce. **Nothing was lost and no answer was wrong, but reads slowed down and failed, and reclaiming took 5 to 13 times the disks' limit.**

## Set-up

- 100 virtual machines with 2 cores, and 10 nodes on each; 10 failure domains of 10 machines; 32 rings; `hour` = 10m, so 30 scaled minutes are 300 s.
- 220,000 full-size records, which is 300 MB per node. Each machine's disk is capped at 150 MB/s and 1,500 operations, and its link at 200 Mbit/s, with round trips of 80 ms.
- Open-loop load through each machine's first node: 500 reads/s in all (80% Zipf), 20 uploads/s, and 20 reads/s of unwritten keys.
- 5% of the nodes are paused at any time, each for 10 to 80 s. Statuses and kernel counters are sampled every 2 s.

**A node had a fifth of a core, where home hardware has two.** Traffic passed through tunnels on the same cores, which took about a quarter of a core on one busy machine. The hosts withheld 10 to 16% of the time, and the machines' speeds differed.
So this run shows what happens when processors are the scarce resource. It says little about a network with spare ones.

## Where the time goes

Seconds from the start of the processes, until half, 90% and all of the nodes concerned had finished.

| | 100 evicted nodes return | 100 nodes join | 330 nodes restart, 141 of them evicted |
| --- | --- | --- | --- |
| Freed; fetched; proved, GB | 30.5; 1.0; 211 | 28.6; 28.7; 174 | 41.3; 11.1; 333 |
| Limit of the disks | 14 | 17 | 19 |
| Arrivals active | 69; 93; 143 | 63; 98; 168 | 218; 252; 306 |
| Arrivals synchronized | 87; 218; over 490 | 71; 137; over 240 | 310; 452; 455, once the pauses had ended |
| **Surplus freed** | **71; 103; 187** | **64; 87; 168** | **241; 300; 387** |
| Processors busy; withheld, until 90% had freed | 43%; 16% | 53%; 15% | 42%; 11% |
| Disks; links, as shares of their caps | 20%; 8% | 25%; 19% | 11%; 13% |
| Audits; failed | 54,100; 22% | 45,200; 6% | 241,900; **77%** |
| Reads in the busiest 48 s (176 s in the last column): p50; p99, ms | 164; **8,358** | 140; **2,767** | 155; **14,790** |
| Their p99 through machines that had not been down | **3,121** | **2,767** | **9,944** |
| Those that failed, nearly all with 429 | **56** of 23,657 | **6** of 23,694 | **1,557** of 82,331 |

Before any outage, with the pauses, reads took 94 and 704 ms, none failed, and the load kept 16% of the processors busy.

**The limit** is 7 reads of each freed byte, and for a join also one read and one write, over 100 disks. Pauses add to it, because a group with 2 paused members cannot prove: by a rough calculation 90% can finish after 40 s, and the last after 90.
Hashing the proofs of the first column needs about 150 CPU-seconds. The machines spent about 4,900 above their baseline, tunnels and kernel included, which is 49 for each returner.

**At first the machines were busy.** The returners' processors were full for about 45 s, and the others' for about 16. In profiles of the third column, merging member records took 29% of a restarted node's time and 16% of the others', and reading and hashing proofs 4% of the others'.
Two slow machines had four fifths of the join wave's slowest reads.

**Then they waited for others.** Of the last tenth of the pruners, 82 of 90 and 98 of 104 were last seen with a blocked cell. Together they held under 100 MB. The run did not measure for whom each one waited.

## Outages

| Fault | Result |
| --- | --- |
| Power loss of 10% | No read failed. 2.6% of uploads did, until the evictions. Those took 120, 138 and 284 s (half, 90%, all), with a departure timeout of 100. |
| Power loss of 30% | No read failed. After 300 s only 110 of 330 were evicted, and 12% of the running nodes were catching up. |
| Power loss of all 1,100 | All were synchronized within 80 s of the restart, and no operator acted. |

Of 1.04 million reads, none had wrong bytes or a false 404. All 259,559 saved records were read back at the end, and no node exited.
The audit was valid: 523,273 deletions, 99.6% of them with a verified group. It took 86 s on 2 cores, because a batch had 3.7 records on average.

## Causes

A model that did not write the code traced these on one machine. The congestion signal is fixed ([K135](../bugs/k135-one-way-cut-counts-as-congestion.md), [K136](../bugs/k136-congestion-among-many-peers.md)), and [the others](../bugs/k130-k137-at-the-limits.md) have tests.

| | Cause |
| --- | --- |
| K130 | Each mismatch of views starts a table exchange, limited only per peer, and concurrent merges verify the same records. A resumed node ran 57 exchanges, and received 2,701 records to store 80. |
| K131 | Read handlers wait in Go's run queue behind gossip, comparisons, handshakes and audits: 890 ms per node, against 17 ms for the disk. |
| K132 | The link's estimate counts scheduling delay, and charges 64 KiB for each read. |
| K133 | Of the failed audits, 71% had a busy prover and 40% another member table. The counter also includes mere waits. |
| K134 | Each round of confirmations discarded the earlier replies. |
| K135 | A one-way cut counts as congestion. |

The run does not show for whom each late node waited. [Later runs](full-size-speed.md) do.

## What the fixes of K103 to K158 cost the main job

`fenwick bench reclaim --baseline 20s` on 32 cores, in alternating runs. All 6 were valid. The candidate is 9527e45c, before the last changes to checkpoints, forwarded writes and batch reads.

| | aa26e3ce | 9527e45c |
| --- | --- | --- |
| Time to reclaim, s | 6.8, 12.4, 8.7 | 7.7, 7.2, 9.0 |
| CPU-seconds of the nodes | 122, 172, 138 | 137, 125, 142 |
| Read p99, ms | 16.5, 12.5, 19.9 | 15.5, 12.5, 14.3 |
| Upload p99, ms | 50, 258, 61 | 55, 45, 161 |
