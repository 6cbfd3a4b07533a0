# Background jobs wait for a short run queue

The workload is `fenwick bench reclaim`. [background-rate.md](background-rate.md) describes the machine and the spread between runs.

## Problem

With the adaptive rate the wave took 6.2 to 7.6 s and used 17 of the 32 cores, and p99 had no margin. A trace of the kernel's scheduler in an unlimited wave, on a shared machine, showed why reads are slow:
190,000 context switches a second, and a p99 of 5.4 ms from a wake-up to running, 11.9 ms in the load generator. A thread that woke on an idle core waited 1.3 ms at p99.
The kernel of these VMs also packs threads onto few cores, so 45% of the wake-ups queued on a busy core while others were idle.

**The yields did almost nothing.** Each devnet node is its own session, and so its own scheduling group. As I read the scheduler, `sched_yield` then moves a thread back only within its group.

## Priorities

First I tried priorities alone, without a rate limit. Two series, on the same commit:

| Jobs run with | Time, s | Read p99, ms |
| --- | --- | --- |
| Yields, as before | 3.5, 4.1 | 22, 29 |
| A slice of 20 ms, and yields | 5.9, 3.3 | 15, 21 |
| The same at nice 19 | 6.4, 5.5 | 12, 16 |
| A slice of 100 ms, no yields | 3.5, 3.5 | 23, 26 |
| `SCHED_BATCH` and 20 ms | 3.6, 3.7 | 19, 18 |
| Yields, all processes in one group | 4.2, 3.7 | 17, 14 |
| One group and 20 ms | 7.2, 6.8 | 10.5, 10.8 |
| One group and `SCHED_IDLE` | 5.6, 5.0 | 8.1, 6.9 |

No priority is enough, because TLS, page-cache writes and the Go runtime keep the normal one. A long slice together with yields often added a tail of 2 to 3 s, which I did not diagnose; it never appeared without yields.

## A limit on runnable threads

So the queue itself has to stay short. `/proc/loadavg` has the current number of runnable threads. A job reads it every 512 KiB, and sleeps while it is above a limit,
but never for longer than the guaranteed 24 MiB/s allows. Unlike `SCHED_IDLE`, a waiting job holds no Go processor and cannot starve. Single runs; those in which the host withheld the cores for over 100 s are left out:

| Limit per core | Sleep, ms | Slice of 20 ms | Time, s | Read p99, ms | Node CPU, s |
| --- | --- | --- | --- | --- | --- |
| None | | No | 3.6 | 22.3 | 86 |
| 0.7 | 2 | No | 8.7 | 5.2 | 131 |
| 0.85 | 2 | No / yes | 7.8 / 7.8 | 5.7 / 5.2 | 123 / 127 |
| 1 | 2 | No | 7.2 | 6.5 | 117 |
| 1.25, checked every 2 MB | 6 | No | 5.2 | 8.1 | 93 |
| 1.5 | 4 | Yes | 5.5 | 7.1 | 97 |
| 2 | 6 | No | 4.8 | 11.3 | 90 |
| **2** | **4** | **Yes** | **4.4** | **7.5** | **84** |

**I expected the best limit to be just under one thread per core.** At 1 only 16 cores were busy: the count includes threads that have just blocked, and those stacked on a packed core.

Then came two changes to the load generator that lower p99 by themselves ([load-generator.md](load-generator.md)), and these to the nodes:

| Change | Gain by itself |
| --- | --- |
| Fewer wake-ups per request | [wake-ups.md](wake-ups.md) |
| 16 hash lanes | [batch-hashing.md](batch-hashing.md) |
| The pruner waits up to 10 s for a pending take-over, not 2 s | Failed audits from 20 to 31 down to 0 to 5 |
| A node without surplus compacts at once; newcomers order their cells by index modulo 7 | Time after the hand-off from 0.3 to 0.6 s down to 0.03 to 0.5 s. The two were not separated, and the order did not visibly start pruning earlier. |
| Slices sized in advance, and the hash lanes reused | The sites had allocated about 1 GB of the wave's 6; the effect on time was not measured |

With all of them, again in single runs:

| Variant | Time, s | Read p99, ms |
| --- | --- | --- |
| **Limit 2, the default** | **4.5** | **6.8** |
| The same while the host withheld the cores for 200 s | 6.9 | 10.8 |
| Limit 3 | 3.8; 4.6 on the contended host | 9.9; 12.3 |
| Limit 4, and none | 3.3, 3.7 | 14.3, 16.3 |
| Limit 3 without the long slice | 3.8 | 13.5 |
| Limit 3 with two slots | 4.0 | 10.8 |
| Limit 3 with 12 fetches in flight, not 6 | 3.5 | 10.4 |
| Limit 3 with hand-off weighted 16, not 4 | 3.6 | 9.7 |
| Limit 3 with `GOGC=1500` | 4.0 | 10.8 |

A limit of 3 is 17% faster and sits on the latency bound, so the default is 2. Uploads pay for the faster wave: their p99 during it rose from about 22 ms to about 80 ms, probably because their fsyncs queue behind the hand-off's writes.

## Choosing the limit again

These runs followed the second set of changes in [join-wave-cpu.md](join-wave-cpu.md).

Settings on the dedicated machine, two runs each, with a limit of 3, a timer slack of 250 µs and 5 Go processors unless stated. The host withheld the cores for 0.5 to 16 s per wave, which explains most of the spread.

| Variant | Time, s | Read p99, ms | Node CPU, s |
| --- | --- | --- | --- |
| As stated | 3.71, 4.20 | 8.0, 9.2 | 80, 87 |
| **No timer slack** | 4.40, 4.40 | 9.7, 10.1 | 90, 91 |
| 3 Go processors | 3.66, 4.04 | 8.6, 10.1 | 75, 83 |
| 1 ms of slack and 8 processors | 4.05, 3.82 | 8.6, 8.3 | 81, 79 |
| Limit 4 | 3.60, 3.87 | 9.8, 12.1 | 77, 82 |
| Two slots | 3.95, 4.68 | 8.3, 10.2 | 84, 95 |
| Steps of at least 48 MiB | 4.26, 3.75 | 9.6, 8.8 | 83, 77 |
| Dials 2 ms apart | 4.04, 3.63 | 10.1, 8.1 | 84, 76 |
| Hand-off weighted 16 | 3.95, 3.75 | 8.9, 8.2 | 82, 79 |
| Another series: limit 3 | 3.51, 4.09, 3.73 | 8.6, 9.1, 8.5 | |
| **Limit 2.5, the default** | 3.86, 3.63, 3.76 | 6.7, 6.9, 6.8 | |

Only the slack and the limit clearly matter; the case for 5 processors is weak. All processes in one scheduling group made p99 worse on the shared machine (11.0 and 13.6 ms).
