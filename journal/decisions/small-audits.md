# Small audits, and the burst at a take-over

## Problem

With 32 rings, `fenwick bench reclaim` took 5.1 to 6.1 s and was void: read p99 was 63 to 83 ms, and upload p99 350 to 510 ms. [The first profile](small-record-wave.md) blamed the fixed cost of 3,800 audits.

I traced every call, fsync and request in steps of 250 ms, beside `perf record -a -g`, on a dedicated VM with 32 cores and no AVX-512. That showed two separate problems.

**Surveys and polls were half of all calls.** 960 audits ran at once, so a challenge waited 300 ms, and each audit then polled its 7 members. A call costs about 155 µs of CPU before any handler runs.

**The slow requests came from the 750 ms in which all 16 newcomers take over.** The 95th percentile of reads was 9 ms while they copied, 20 ms while the others pruned, and 110 ms in between.
Newcomers stayed unconfirmed for up to 500 ms, and writes failed up to 6 times with "not voting".

| | 1 ring | 32 rings | 32 rings with changes 1 to 7 |
| --- | --- | --- | --- |
| Surveys and polls; challenges | 6,700; 1,900 | 63,600; 23,400 | 700; 23,000 |
| Calls for transfers; for summaries | 14,800; 1,100 | 27,600; 23,900 | 7,700; 20,000 |
| CPU-seconds: sockets, TLS, Go's scheduler and stacks | 25 | 44 | 30 |
| Digests | 25 | 26 | 19 |
| Comparisons, joins and membership | 3 | 12 | 8 |
| Signatures of proofs | 0.7 | 3.5 | 4.0 |
| Other pruning, with the log and probes | 2 | 13 | 8 |
| The whole machine | 87 | 133 | 97 |

## Changes

**Single runs**, mostly with `--baseline 4s`, in five series on different hosts. Equal settings differed by 0.4 s. Faster header encoding and view building landed in the same hour, and are part of these figures.

| Change, on top of those above | Time, s | Read p99, ms | Upload p99, ms | Its own evidence |
| --- | --- | --- | --- | --- |
| 1. No survey for a small cell, and 16 such audits per node | | | | 63,600 queries fell to 3,000 or fewer |
| 2. [Two hash lanes](batch-hashing.md#two-lanes-with-the-sha-instructions) | | | | 7 CPU-seconds |
| 3. A confirmation evaluates all waiting replies together | 4.5 | 51 | 183 | "Not voting" was in most failed attempts, and then in few |
| 4. Small audits start 150 ms after the take-over; 8 per node | 4.3 | 28 | 87 | With 250 ms: 4.9 s, 27 and 51 ms |
| 5. A read is slow from 20 ms, not 8; 12 per node | 4.2 | 43 | 98 | 2,300 audits/s instead of 1,900 |
| 6. Comparisons wait for the confirmation | | | | The median confirmation took 70 ms instead of 130 to 170 |
| 7. A share of up to 8 parts comes in one reply | 3.9 | 37 | 78 | 20,000 fewer calls |
| 8. A write retries at once; the window follows the run queue, with 4 threads per core; probes are 20 ms apart | 4.6 | 20 | 48 | A write with two attempts took 50 ms instead of 90; 4,500 probes instead of 8,200 |
| 9. 6.5 threads per core (measured with 7), and 100 ms after the take-over | 3.9 | 24 | 48 | |

The benchmark itself added to the burst. To count the surplus that the paused nodes block, it listed 2 million keys just after the hand-off, and the load generator was 12 to 14 ms late at p99 in the faster runs.
From row 8 it reads that count from the status, and was 5 to 6 ms late.

## What failed

| Attempt | Result |
| --- | --- |
| Steps 600 or 900 ms apart, to prune during the copy | 4.6 and 4.5 s, with upload p99 at 159 and 237 ms. The copy leaves only 7 cores idle, and each further take-over is another burst. |
| Provers sleep while over 56 or 72 threads are runnable, as in the [first release](run-queue-limit.md) | Read p99 of 13 to 17 ms, but 6.9 to 8.3 s, on a host where 5.4 to 5.8 s was usual. With the [plain runtime](plain-runtime.md), 130 threads count as runnable when 25 cores are busy. |
| 32 small audits per node | No faster than 12, and void at 60 ms |
| 16 comparisons at a time after a take-over | No clear gain, and 7,000 more calls |
| A refused challenge never ends a deferral | A simulator test caught the change of a documented rule. Only a challenge without a survey is exempt now. |
| No survey on distant links either | Emulated returns on 40 nodes of 400 MB took 9.4 and 11.5 s, against 7.3 and 12.3 with surveys, but their hand-off took 7.6 and 9.7 s, against 4.3 and 7.2. All four were void on a busy machine. Unsurveyed challenges may load the returner, so the survey stays from 10 ms. |
| Whole shares on every link with a short round trip | A simulator test on a slow link never finished, because an overdue reply is discarded. A fast reply must now come first. |

## Not built

I had expected to need one request and one signature for many cells. By the profile, a request per peer would save about 4 more CPU-seconds, and a shared signature 3.5, or 0.3 s together.
The first needs all audits of a node to run at once, and the second a new log format.

Twice the roofline, 2.5 s, is out of reach even with both. The newcomers start for 0.35 s and copy for 1.6 s at 2.1 GB/s, and pruning then takes 1.6 s on all cores.
92 CPU-seconds are 2.9 s on 32 cores however the phases overlap.

## Final runs

Default settings, in this order, on one host. Every run was valid.

| Build and `fenwick bench` | Time, s | Hand-off, s | Read p99, ms | Upload p99, ms | Deletions per CPU-second |
| --- | --- | --- | --- | --- | --- |
| edc7aa7 `reclaim` | 3.48 | 3.35 | 7.1 | 30 | 9,450 |
| 1c66dc2 `reclaim` | **7.35** | 5.28 | 17.7 | **543** | 5,520 |
| `reclaim --rings 1` | **4.33** | 3.77 | 15.1 | **371** | 9,330 |
| `starvation` | 4.36 | 3.00 | 25.8 | 63 | 6,530 |
| edc7aa7 `reclaim` | 3.59 | 3.39 | 6.5 | 64 | 9,250 |
| 1c66dc2 `reclaim` | **10.86** | 9.83 | 14.6 | **706** | 4,610 |
| `reclaim --rings 1` | 3.57 | 2.67 | 20.1 | 63 | 9,580 |
| `reclaim --paused 0` | **9.81** | 7.30 | 30.8 | **1,347** | 4,760 |
| edc7aa7 `reclaim` | **5.82** | 5.75 | 6.9 | **624** | 8,170 |
| 1c66dc2 `reclaim` | 5.08 | 3.01 | 22.4 | 80 | 6,240 |
| `reclaim --rings 1` | 3.49 | 2.60 | 20.8 | 59 | 10,130 |

The bold runs look like five earlier, traced ones, in which the copy fell to 400 MB/s, fsyncs took hundreds of milliseconds and most cores were idle. **These were not traced, so a slow virtual disk is an inference.**
If it is right, a short baseline is [not the only cause](small-record-wave.md#a-misleading-setup). It hit 3 of 5 runs with 32 rings and 2 of 6 with one, which are too few to tell whether the rings matter.
Two traced runs of 7c24b4b on another host, without the final checks, copied at 2 GB/s and took 4.15 and 4.37 s, with read p99 at 24 and 23 ms, and upload p99 at 46 and 61.

**A host that withholds the cores still makes a run void.** With 450 to 800 s withheld per run, earlier settings had read p99 at 53 to 74 ms, and edc7aa7 at 65.

## A second series

Because the series above looked disturbed, I repeated `fenwick bench reclaim` once on a fresh VM of the same kind. Both series count. The runs are in order; all were valid, and no request failed.

| Build | Time, s | Hand-off, s | Disk, MB/s | Roofline, s | Over the roofline | Read p99, ms | Upload p99, ms | Deletions per CPU-second | Bytes moved per byte freed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| edc7aa7 | 3.51 | 3.51 | 2,229 | 1.40 | 2.50 | 6.8 | 47 | 8,868 | 1.064 |
| 1c66dc2 | 4.06 | 2.48 | 2,479 | 1.22 | 3.33 | 22.8 | 64 | 6,892 | 1.084 |
| edc7aa7 | 3.58 | 3.43 | 2,709 | 1.18 | 3.05 | 6.7 | 48 | 8,892 | 1.066 |
| 1c66dc2 | 4.33 | 2.52 | 2,580 | 1.24 | 3.50 | 23.3 | 65 | 6,470 | 1.089 |
| edc7aa7 | 3.78 | 3.47 | 2,539 | 1.31 | 2.89 | 7.1 | 119 | 8,533 | 1.058 |
| 1c66dc2 | 4.45 | 2.82 | 2,475 | 1.29 | 3.45 | 20.5 | 68 | 6,428 | 1.087 |

By the medians, 1c66dc2 takes 1.21 times as long, and it misses the targets for the roofline and for upload p99 in every run.
No long hand-off recurred. That fits a slow disk in the first series, but does not prove it: the benchmark measures the disk's rate after the wave, not during it.
