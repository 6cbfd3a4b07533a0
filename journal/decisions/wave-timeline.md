# Why join waves were slow at random

## Problem

`fenwick bench reclaim --baseline 3s` took 5.7 to 14.7 s on 32 dedicated cores, with an upload p99 of 66 to 536 ms. Once, on overloaded cores, newcomers stayed unsynchronized for 4 minutes.

The benchmark now reports the load of the disk and the CPU for each phase, and what its slowest node lacked. `--timeline` samples those 4 times a second.
A temporary build also traced each piece, step, audit, hole and wait of the scheduler, and skipped the final verification.

## Three causes

### The virtual disk throttles writes

A program without any of this project's code wrote three rounds of 10 GiB with 16 threads and an fsync per 3 MiB, and deleted the files after each round. It got 2.3 GB/s for about 9.5 GB, **and then 0.5 GB/s**, in two of the rounds.
That fits a limit on the host's dirty pages, which cannot be seen from inside. The benchmark's preload writes 20 GB just before the wave, which needs 4 GB more.

| Consecutive runs, `--baseline 3s` | Hand-off: s; MB/s written; mean flush, ms | Seconds | CPU-s | Upload p99, ms |
| --- | --- | --- | --- | --- |
| On a fresh VM | 2.1; 1,674; 0.5 | 5.6 | 108 | 61 |
| The second | 6.9; 528; 2.9 | 9.7 | 158 | 453 |
| The third | 8.7; 422; 4.0 | 11.6 | 156 | 340 |

In the slow hand-offs the disk was 100% busy and 70% of the CPU idle. **My first guess, a timeout or a backoff in the downloader, was wrong:** no request was overdue.
With `--baseline 10s`, 2 of 9 runs were still throttled; with 20 s, none of 7. The published figures use 20 s.

### The host withholds processors

Four runs lost 10 to 25% of their CPU time to steal. They took 7.8 to 10.1 s, and the disk was slower too, since the host serves it.
A loop device in memory was no control: in one run with 27% of steal, it wrote 180 MB/s.

### A cell slept for an estimate

On 5 overloaded cores, all 5 runs with this trace ended with about 4 to 6 s in which little else ran than the last of 11 to 159 postponed audits. A cell whose survey had found queues of over 19 s slept for the excess, up to 7.5 s. Shared reads emptied those queues in about 3 s.
Small audits are surveyed after a failure, or when the load inflates the round trip. This fits the two unexplained pruning phases of 8 s in [grouped-audits.md](grouped-audits.md), which had no trace.

Such a cell now sends one held query to the member whose queue decides. In `TestSurveyIsRepeatedOnceLongQueuesHaveEmptied`, queues that empty after 1 s give a deletion after 1.5 s.
In one further overloaded run with a trace, the last such audit started at 12.4 s, and 90% of all rounds had ended at 12.3. `TestReturn` changed by 1%. Sleeping for less would poll an overloaded group.

## Other changes

| Change | Evidence |
| --- | --- |
| A held query is evaluated at most 64 times in its expected wait | Evaluations at every change of the queue took 5 of 87 CPU-seconds on overloaded cores. Not profiled again. |
| Holes resume when at most 2 small audits still run | In a run with few uploads, 20 audits waited for paused members for over a second after all others, and the last holes with them. Not timed by itself. |
| A waiting challenge keeps its key span | 1.3 of 138 CPU-seconds in a profile. Not timed by itself. |

## Uploads wait behind background requests

An fsync is three requests in a row, and each waited 7 ms behind those of 46 nodes. A task that has finished a bulk commit, a small proof read or a hole now waits for its node's pending small uploads, for up to a multiple of that request's time.
The slower the uploads, the fewer background requests are queued. One run each with `--baseline 10s` except the first, on one VM whose disk varied:

| Variant | Upload p50; p99, ms | Proof reads, GB/s | Seconds |
| --- | --- | --- | --- |
| No wait (the fresh VM above) | 23; 61 | 3.3 | 5.6 |
| No wait, with 18% of steal | 40; 86 | 2.5 | 7.8 |
| No wait, bulk commits of 1 MiB; throttled for 1.5 s | 33; 122 | 2.9 | 8.0 |
| No wait, 5 uploads a second | 14; 74 | 2.8 | 7.6 |
| Wait 3 times as long | 18; 44 | 2.4 | 7.3 |
| The same with commits of 1 MiB and holes of 512 KiB, with 23% of steal | 21; 86 | 2.2 | 10.1 |
| Wait 8 times, with those sizes | 15; 40 | 2.3 | 8.2 |

The default is 4 times, and at most 25 ms, so that slow fsyncs cannot expire proofs. Smaller commits and holes were not kept: they cost a hard disk seeks, and doubled the time of the holes.
Faster uploads share fewer fsyncs, so the disk does 8,000 writes a second instead of 5,000, and proof reads lose about 15%. `store.ignore_upload_latency` turns the wait off.
One run with it, after the series below, took 7.6 s with a p50 of 33 ms and a p99 of 67. **So the gain in latency is clear, and the cost in time is within the spread.**

## Result

[docs/benchmarks.md](../../docs/benchmarks.md) has the alternating series: 6.7, 7.5 and 8.2 s, against 18.3, 16.7 and 16.2 for a6acd1e, and 9.7, 12.6 and 9.8 for beaaf46. The ratio to `--paused 0` is 0.99.
**The time, the CPU time, and in two of three runs the upload p99 miss their targets.**

| Part of the fastest run | Seconds | Limit |
| --- | --- | --- |
| Start of the newcomers | 0.2 | |
| Writing 3.3 GB | 1.4 | The disk, at 2.4 GB/s beside the uploads |
| Reading 8.5 GB | 2.6 | The disk, at 3.3 GB/s beside the uploads |
| Holes | 0.5 | The disk |
| Take-overs, activations, and the ramps between the phases | 0.9 | The protocol |

Without the last row that run would take 4.7 s. At the 1.5 and 2.8 GB/s of a more typical run, the same parts take 6.0 s. **So this disk prevents 5 s in every run, though not in its best one.**
The bytes alone, at the probe's rates and with the holes, take 3.4 s. The rest is the cost of requests and of the uploads' fsyncs. The CPU time follows the duration, because it includes the clients' load.

Upload p99 is highest in the half second of the take-overs, at about 90 ms, when writes wait for confirmations. Not built:

| Option | Estimated gain |
| --- | --- |
| One read for adjacent cells | 0.3 s, with a longer queue for uploads |
| An activation, which changes no group, does not extend the wait before small audits | 0.15 s |

## The stall of 4 minutes

**Overload alone did not reproduce it.** Five runs had 48 nodes on 2 cores with the full load or twice that. Their hand-offs all ended, after 24, 26, 60, 71 and about 90 s.
One of them had not pruned everything at its timeout of 100 s; with twice the load and a longer timeout, pruning ended after 248 s.

A third silent member does reproduce it. With `--paused 3`, 11 of 16 newcomers were active and unsynchronized until the timeout of 60 s. On 32 rings some groups then have 3 silent members,
and [a take-over must not be confirmed there](../../docs/protocol.md#confirmation). The benchmark's two paused nodes leave no slack, so one more that hangs or exits has this effect until it is evicted.
I inferred that from the rule, and whether the original run had such a member is unknown. The status now has `not_synchronized_reason`, which the benchmark prints, and it refuses `--paused 3` on several rings.

In one overloaded run, a node exited during the preload's sorts, for an unknown reason. Its log was not kept, and no later run repeated it.
