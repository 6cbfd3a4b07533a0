# Audits that start, travel and commit together

## Problem

`fenwick bench reclaim` took 11 to 13 s, and its provers read 5.5 bytes per byte freed where 2.7 are needed. A prover could [serve several challenges from one read](direct-reads.md#shared-reads),
but each pruner ran 2 to 16 of its 120 cells at a time, so the pruners of a cell seldom met. Under `bench churn`, 60% of the audits of 1,000 nodes failed, because fsyncs outlasted the proof lifetime of 2 s.

## What limits a wave

I traced every audit, read, hole and fsync beside `/sys/block/vda/stat`, on a dedicated VM with 32 cores. Once reads were shared, half of the cores were idle and the device had about 100 requests queued.
Its counters fit one serial server with these costs. They are a fit, not separate measurements.

| Work | Cost | In a wave, after the first change below |
| --- | --- | --- |
| Bytes read | 4.9 GB/s | 8.9 GB |
| Any read or write request | 32 µs | 30,000 reads, half of them recent uploads of 3 KB; 8,000 writes a second, 3 for each fsync |
| A hole, which is a discard | 0.25 ms | 7,000: one for the records of each audit, and one for their footer |

**I had expected to save messages and signatures. What counts is device requests.**

## Changes

Each row adds to the one above. A cell has the 3 runs of `bench reclaim --seed 1 --baseline 3s --probe-size 256MiB`. Rows with the same letter alternated on one VM.
The VMs differed: the second and third row are nearly the same code. Other work landed between the series, and all but the first and third rows wrote a trace.

| | Change | Seconds | CPU-s | Proof bytes per byte freed | Read p99, ms | Upload p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| A | ad09146 | 11.7, 15.1, 10.2 | | 5.3 to 5.6 | 23, **77**, 12 | 273, 252, 160 |
| A | 1. All small audits at once, grouped by member, with the same spare | 10.2, 9.9, 9.4 | | 2.9 to 3.0 | **53, 61**, 27 | 376, 351, 350 |
| B | The same | 7.9, 7.5, 8.4 | 153, 140, 153 | 3.0 | 45, 34, 44 | 249, 239, 211 |
| C | 2. Shared commits, and deferred holes | 6.2, 6.9, 7.0 | 125, 133, 136 | 2.9 | 23, 22, 28 | 222, 189, 230 |
| C | 3. Audits start at the end of the take-overs | 7.0, 7.0, 6.9 | 128, 129, 121 | 2.8 | 16, 16, 14 | 92, 103, 73 |
| D | The same, on a VM whose disk often wrote slowly | 7.6, 10.8, 10.3 | 132, 174, 163 | 2.8 | 20, 18, 14 | 80, 375, 431 |
| D | 4. Scattered records in one pass | 6.8, 8.4, 7.6 | 122, 125, 124 | 2.8 | 16, 11, 15 | 107, 218, 214 |

Bold runs are void by read latency.

1. A request is a list of challenges or queries, of up to 8 MiB of records, with one disk check. Each cell keeps its own nonce, signature and log entry, so neither the log nor a verifier changed.
   One signature for several cells would save about 3 CPU-seconds on cores that are idle. The spare member follows from the group's ID: with a choice by latency, all 7 would read.
2. Holes fell from 7,000 to 2,900, and fsyncs during the proofs from 2,700 to 2,300 a second, of which most are uploads. The two parts were not timed apart.
3. Audits had competed for the processors with the gossip and confirmations of the later take-overs, for which writes wait. This gains no time, and halves upload p99.
4. A prover reads the scattered records of all waiting challenges in one pass, in which they are dense. Read requests fell by a third. Series D overstates the gain:
   its first pair, with equal hand-offs, gained 0.8 s, and its fsyncs were slower behind the larger reads.

`bench prune --records 60000` on 6 shared cores, two alternating pairs, went from 55,000 to 96,000 deletions a second, and from 13,500 to 22,000 per CPU-second.

## What remains of a wave

A run on a fast disk takes 6.4 to 7.0 s: 0.35 to start the newcomers, 1.7 to copy, 0.6 for the take-overs, 3.2 to read 8.3 GB, and 0.8 for the holes. The device is busy in all but the first and third part.
**With this device, 5 s is below the sum of its work**, which is 5.7 s. The benchmark's `roofline_seconds` of 3 leaves out the cost of requests and holes, and the uploads. Upload p99 stays above 50 ms, because an fsync is 3 requests in that queue.

In 8 of the last 12 runs, the disk wrote at about a third of its usual rate, and the hand-off took 3.9 to 10.2 s. So `--paused 0` could not be compared; the fastest runs took 6.9 s with it and 6.4 without.
**Two of those runs then needed 8 s to prune instead of 4, for an unknown reason.** They had no trace, and a rate limit on 24 nodes did not reproduce it. Holes that stayed deferred for their whole 7.5 s would fit, so they now resume with the last small audit. That was not timed.
[wave-timeline.md](wave-timeline.md) has the causes that were found later.

## What remains of a return

`bench return --rings 1 --nodes 14 --hour 10m --seed 1` on 6 shared cores, one traced run each.

| Node size | Seconds | MB/s | Read seeks; write seeks | Disk roofline, s |
| --- | --- | --- | --- | --- |
| 600 MB, after change 1 | 7.05 | 83 | 1,518; 1,309 | 2.9 |
| 600 MB, and a cell's last batch no longer waits for short queues | 6.27 | 93 | 1,425; 1,277 | 2.9 |
| The same with 300 MB | 4.45 | 66 | 995; 926 | 1.4 |
| 600 MB, `--impaired`; 502 of 584 MB count | 7.04 | 71 | 1,350; 1,204 | 3.6 |

- *The first proof* comes after 1.8 s: 0.26 to open the store, 0.38 for the lease, 0.08 to measure, 0.2 to compare, 0.4 to fetch the first cells' missed records, and the rest for the step, its confirmation and a survey.
- *The last take-over* comes after 3.2 s, because 11 MB of missed records take 2.1 s on new connections, where the link would need 0.9. By then the disks have a backlog, so it delays little.
- *From the first proof on, the busiest disk never idles.* About a third of its time is seeks, for uploads, membership, commits, clients' reads and unsorted records.
- **The second 300 MB took 1.8 s, which is 160 MB/s at 4.9 MB per seek.** The other 2.6 s do not grow with the data, and so the target is out of reach at 600 MB. That slope comes from two runs.
- *Impaired,* the run is 12% longer and its roofline 27%. Half of the lower rate is the surplus that the clock leaves out.

## A deep store

`bench deep --scale-factor 1 --seed 1` on 6 shared cores, one run each.

| Records | Seconds from a crash to a vote | MiB; peak | Seconds to reclaim a fifth |
| --- | --- | --- | --- |
| 500,000 of 1 KiB | 0.4 | 123; 172 | 1.7 |
| 3 million of 1 KiB | 1.5 | 232; 321 | 4.6 |
| 5 million of 512 bytes | 2.3 | 339; 443 | 4.5 |

With 5 million of 1 KiB on a filesystem of 19 GB, the benchmark's copy of the store did not become idle within 10 minutes. I suspect a lack of space for its rewrites, and did not confirm that.

## What failed

| Attempt | Result |
| --- | --- |
| A fixed window of 256 MiB, and repeating a challenge after "busy" | On 6 cores, 2,055 audits failed, most with 4 or more members busy. The window now follows the node's own read speed, and "busy" is final for a small audit. |
| Starting a new burst of changes at once after the longest one | A member that flaps every 7 ms stopped pruning in its groups, which `TestFlappingMemberDoesNotStopPruning` caught. Changes are now ignored for as long again. |

## Slow fsyncs

A node now keeps the median of its last 3 fsyncs. A pruner starts no audit if that takes a proof lifetime, and surveys the group first if it takes 3/8. A prover refuses a challenge whose disk check would end after the deadline.
This replaced a circuit breaker, which opened only after proofs had expired. The first file of a log is created before the challenge, because that took 3 fsyncs of the proofs' lifetime.
A small audit waits up to 100 ms for another write to replace its probe. These changes were not measured one by one.

**An fsync that takes a whole lifetime still blocks pruning.** Two ways around it were designed and rejected:

| Option | Why not |
| --- | --- |
| Decide and leave the index first, then log, then write the tombstones. It also saves an fsync. | No moment has proofs that are both fresh and durable. A pruner that is frozen in that fsync for an hour would delete afterwards, which the simulator's `proof-age` check forbids. |
| After the slow fsync, challenge again and decide on the second proofs | The same holds for the second proofs, and an overloaded group reads twice. |

## Queries instead of polls

A round asked about each queued challenge, and about its spare member, at growing intervals. `go test ./internal/protocol/prune -v -run TestReturn/32` in virtual time, seed 1; `-return.scale 10` gives 80 GB.

| Variant | 8 GB: seconds; queries | Impaired | 80 GB | Impaired |
| --- | --- | --- | --- | --- |
| Polls (the parent of "Hold queries about queued challenges until there is news") | 7.3; 18,300 | 13.7; 17,800 | 70.0; 92,400 | 126.9; 87,600 |
| A challenged member holds the query; the spare is asked when its last estimate should have run down | 7.6; 8,200 | Over 15.2 | 70.4; 41,300 | 132.0; 42,900 |
| The spare holds it until it can start by a fixed time | 7.7; 8,500 | 13.9; 8,300 | 70.4; 42,300 | 134.9; 43,800 |
| **That limit falls with the time left, and a shrinking queue is news too** | **7.7; 8,800** | **13.7; 8,400** | **70.8; 42,900** | **130.5; 43,500** |
| The same with tighter bounds on what is news | 7.6; 9,300 | 13.7; 9,000 | 70.4; 63,700 | 129.8; 60,900 |

Half of the queries cost 0 to 5% of the time, and 5 of 1,001 audits of the last column fail as "busy" and are repeated. A queue shrinks faster than its estimate, because other pruners withdraw challenges, so no pruner can predict it.
A survey that finds long queues is still repeated, at the time that the members have given.
