# Where the time of a return goes

## Problem

`fenwick bench return --rings 1 --node-size 600MB --hour 10m` should free 160 MB/s at 6 MB per seek, which is 3.7 s and 700 read seeks. Two rounds of [changes](grouped-audits.md#what-remains-of-a-return) had left it at 93 and 2.9.

A temporary build logged each request of the emulated disks, each file operation with its physical extents and its callers, and each call, job and step of the nodes. The tables are from one valid run of 5.82 s, on 20 nodes and 4 cores.

## Waits

| Until, s | The returner or a pruner waits for |
| --- | --- |
| 0.24 | 29 seeks to open the directory and the store |
| 0.50 | Handshakes, its own eviction and a lease: 3 round trips |
| 0.77 | Sizes, a comparison and the panel's pings, before the first step: 3 more |
| 0.96 | The step, a survey and the challenge: 2 more |
| About 1.7 | Further cells, of which only 2 of 14 lacked no record. The busiest disks idle for a part of this. The 8 MB of missed records have arrived after 2.5 s. |
| 5.55 | **The busiest disk** |
| 5.82 | The last reply and commit, and the holes |

The second to fifth row are from an earlier run, whose first challenge came at the same time.

## Seeks

The busiest disk worked for 4.65 s: 3.2 s to transfer 484 MB, where an even choice of provers gives 400, and 1.4 s for 123 read and 88 write seeks. All 20 disks together:

| Reason for a read seek | Count |
| --- | --- |
| Proofs of sorted runs. A cell has 2 or 3, and two audits. Some are reads that overtook each other. | 440 |
| Clients | 296 |
| No read of the node: mostly the last block of a file before an append, after the emulator has emptied the cache | 229 |
| Proofs of recent uploads, which are not sorted yet | 213 |
| The way back after a write or a client's read | 115 |
| The pruners' own digests, and the hand-off | 51 |
| The start, the scrub and the check before an unlink | 45 |

There were 1,404 write seeks. Of about 660 fsyncs in the earlier run, 53% were uploads, 15% the member log, 27% the prune log and the tombstones, and 4% probes.

## The roofline

**Neither target can be reached at this size.** No disk can start before 0.96 s, of which 0.72 are round trips that the protocol needs. The busiest one then needs 2.84 s with a perfect choice of provers and no seek but the load's,
and the last commit 0.15. That is 3.95 s, or 149 MB/s. Clients and recent uploads take 509 of the 700 seeks, and one for each run on each of 7 disks 200 to 300 more, which leaves none for the way back after a write.
The run is 1.5 times that roofline. What lies between is spread thin: 0.55 s of uneven choice, 0.3 s of idle disks at the start, and about a second of seeks and gaps between jobs, of which no kind has over 0.3 s.
**With a paused and a slow neighbour** the returner must prove nearly everything, so the same sum is 4.7 s for 498 MB, or 106 MB/s.

## Changes

`go test ./internal/lab/emulation -run '^$' -bench Proofs`, two alternating runs each. "A return" stores 33 fetched batches a second, each with its catalog entry.

| Each adds to the previous | MB/s alone | Beside uploads | Beside a return; ms per write |
| --- | --- | --- | --- |
| Before | 134, 135 | 126, 126 | 73, 76; 199, 214 |
| A read waits for a third of the last one's time before the next is submitted, not 1 ms | 135, 133 | 126, 125 | 76, 74; 191, 194 |
| **The stream pauses only for uploads** | 134, 134 | 126, 124 | **116, 115**; 776, 819 |

The first is within the noise here. In one pair of returns it lowered the seeks in sorted runs from 440 to 399, and gained no time. The second delays the steps of a return on one ring by about 0.15 s.
It matters where the returner's disk is the limit: on [80 machines](full-size-runs.md#the-series-with-direct-reads) that disk proved 1.8 GB at its cap, and an earlier series had reached 90 MB/s.

| Tried and dropped | Result |
| --- | --- |
| A prover adds the surveys that it has just answered to its delay, so that the pruners of one step do not all choose the returner | `TestReturn` went from 45.5, 7.64 and 13.4 s to 45.2, 7.56 and 13.1. On 80 machines the last proof came 0.2 s after the activation instead of 0.7, but the clock waits 0.8 s for the returner's comparisons anyway. |
| The download window grows by 25% per round trip while the link has no queue and under 80% of its rate | On 80 machines it reached 150 parts after 3 s instead of 100 after 5, and the mean rate stayed at 9 to 9.5 MB/s. Single parts then took up to 4 s instead of 2, probably after losses. |

## The start and the end of a copy

On 80 machines a returner's link carried 6 MB/s for the first 1.5 s, and almost nothing for the last 0.6. To measure changes of those, a temporary build let 12 newcomers join 21 emulated machines one after the other, with a returner's order of pieces and 40 to 72 MB each.
Cells are the seconds lost against 11.3 MB/s, for each of 4 joins. The host was overloaded during the first and third joins of the first row.

| Each adds to the previous | In the first 20 MB | In the last 5 MB |
| --- | --- | --- |
| Before | 0.88, 0.16, 1.22, 0.26 | 0.11, 0.05, 0.37, 0.33 |
| A batch gets a further holder while it lacks 2 windows, not 6 | 0.12, 0.21, 0.14, 0.36 | 0.20, 0.20, 0.19, 0.14 |
| The node's window starts at 64 parts, not 40 | 0.06, 0.12, 0.07, 0.05 | 0.02, 0.52, 0.12, 0.15 |

**Both were dropped.** The first shows no gain. The second gains about 0.15 s, which is 1% of a return, and would put 2 MB into the queue of any slower downlink.
The fixed costs are elsewhere: 1.1 s until the first byte, and 1.3 to 2.7 s from the activation until the last surplus is freed. The first 0.6 s of those are round trips for the confirmation and the comparisons.

In an earlier run the host was so overloaded that the emulated switch delayed every packet. One newcomer's window was at 6 parts after two minutes, and its join had not ended: a window that follows the delay yields to any queue, and grows by only 3% per round trip.

**The wave of 16 was not traced.** Its newcomers' ranges differ by under 2% from their mean. By arithmetic, the sizes of 3,100 records make the largest share about 6% larger, and the start and the end take 5% of the time.
That allows about 0.89, against the measured 0.77 to 0.81.

## Against a6acd1e

Three alternating runs on a dedicated VM with 32 cores. The four workloads ran at the same time on separate cores, with the same benchmark program, `--seed 1 --baseline 3s`, and images in memory. Bold runs are void by read latency.

| | a6acd1e | cc25c776 |
| --- | --- | --- |
| `return`: MB/s | 86, 80, 81 | 101, 99, 96 |
| MB per seek | 1.6, 1.6, 1.6 | 3.1, 3.2, 3.1 |
| p99 of reads up to 64 KiB, ms | 284, 254, 341 | 363, 359, 376 |
| `--impaired`: MB/s | 69, 65, 67 | **76**, 75, 80 |
| p99 of reads up to 64 KiB, ms | 268, 262, 298 | **513**, 364, 361 |
| `home --nodes 16 --node-size 600MB`: share of the link | None, none, **0.875** | 0.872, 0.875, 0.891 |
| `home --nodes 20 --newcomers 16 --node-size 1100MB` | 0.776, **0.667**, 0.750 | 0.814, 0.811, **0.769** |
| Its upload p99, ms | 1,537, **1,965**, 1,593 | 1,346, 1,315, **1,840** |

My timeout of 210 s ended two runs of a6acd1e before their figure. Another pair with 400 MB gave 0.893 for a6acd1e and 0.882. **So the [flow controller](flow-control.md) has not slowed `home`.**
Small reads wait about 90 ms longer than in a6acd1e, behind the two queued reads of a proof. The wave misses 85% in both builds, with a generator that ran 9 to 20 ms late; I did not trace it.

One run of `home --nodes 16 --node-size 300MB --uplink-mbit 20` on 4 shared cores had no failed request and 0.83 of the link. It was void: read p99 was 2,116 ms, and 2,738 before the join. [An earlier build](hand-off-yield.md#slow-uplinks) had 1,674.

## A node that exited

In one run of `TestEmulatedBenchmarksCompleteAtTinySizes` on an overloaded machine, a node was gone 20 s into a return, and its log with it. **The cause is unknown.** No code ends a node for a slow disk, and the kernel logged no kill.
49 runs of that workload, most of them starved of CPU and 7 with the race detector, had no exit and no race. A benchmark now ends at once with the end of such a node's log.
