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

Bold runs are void by read latency.

1. A request is a list of challenges or queries, of up to 8 MiB of records, with one disk check. Each cell keeps its own nonce, signature and log entry, so neither the log nor a verifier changed.
   One signature for several cells would save about 3 CPU-seconds on cores that are idle. The spare member follows from the group's ID: with a choice by latency, all 7 would read.
2. Holes fell from 7,000 to 2,900, and fsyncs during the proofs from 2,700 to 2,300 a second, of which most are uploads. The two parts were not timed apart.
3. Audits had competed for the processors with the gossip and confirmations of the later take-overs, for which writes wait. This gains no time, and halves upload p99.
4. A prover reads the scattered records of all waiting challenges in one pass, in which they are dense.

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
