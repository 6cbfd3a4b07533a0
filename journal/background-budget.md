# Background budget, and the time to reclaim

## Problem

`fenwick bench reclaim` must finish quickly and keep read p99 under 10 ms (its p99 without a wave is about 1.6 ms). Its 48 nodes share 32 cores, so hand-off and
proofs take processors from reads. All figures are from a dedicated 32-core VM, full size, mostly with `--baseline 2s`, and **single runs** unless a count is given.
Identical runs differed by about 15% in time and 3 ms in p99, so small differences below mean nothing. `docs/benchmarks.md` has the final alternating runs.

## Roofline

| Limit | Work | Time |
| --- | --- | --- |
| Disk, 2.5 GB/s | 3.27 GB written once | 1.27 s |
| CPU, 32 cores | 28 GB hashed at 1.48 GB/s, 3.27 GB of TLS at 0.85 GB/s | 0.70 s |

The real cost is higher: an unthrottled wave takes 80 CPU-seconds, which is 2.5 s on 32 cores. About a fifth of it is the foreground load, which the roofline counts as free.
An old node's profile: SHA-256 27 to 30%, system calls 24% (sockets, page cache, fsync), memmove 6 to 11%, CRC 5%.

## First run

8.27 s, p99 11.4 ms (void), 15.6 cores used. 262 of 736 audits failed, and provers read 9.0 bytes per byte freed.

## Changes to the work itself

| Change | Gain by itself |
| --- | --- |
| Newcomers copy cells in a shared order, and the pruner waits up to 2 s for a pending take-over (`take-over.md`) | Failed audits 262 to 28; bytes proved 27.7 to 21.1 GB. No gain in time: the budget hid it. |
| Challenge 6 members first (`audit-batches.md`) | Bytes proved 20.0 to 17.9 GB. Unthrottled 4.33 to 3.41 s, together with one slot instead of two. |
| Gossip also goes to both ring neighbours | Removed a random tail of up to 7 s. Random forwarding missed about 2% of nodes per record, and they waited for a heartbeat. |
| Pooled hand-off buffers, and 4 s of allocation between collections | A trace showed 7 collections in 3 s with mark phases up to 98 ms, and 2.5 s of goroutine time in assists. Unthrottled p99 went from 34 to 19 and 23 ms, but those runs also put all processes in one scheduling group. |
| At least slots + 2 Go processors | With 2 processors and 2 slots, reads waited for Go's 10 ms preemption. 10.1 to 8.3 s at a similar p99. |
| Compaction paced as repair while it holds unreclaimed space | Its median wait had been 440 ms, at the very end of the wave. Not measured apart. |
| Dials of a starting node 8 ms apart, and a budget for newcomers that serve no reads yet | Slow reads in the first 750 ms fell from 153 to 270 down to 30 to 83. This is what made the runs valid. |

## Fixed against adaptive

| Policy | Time, s | Read p99, ms |
| --- | --- | --- |
| No rate limit (jobs still yield) | 3.2, 3.4, 3.7 | 27, 34, 24 |
| Fixed 300 MB/s per node | 4.5, 4.5 | 13.2, 11.1 |
| Decrease by 0.7 on any slow read, starting unlimited | 8.3, 9.2, 10.1 | 9.4, 12.7, 8.5 |
| Decrease and increase on time lost in yields, target 5% / 15% / 30% | 11.7 / 7.2 / 6.0 | 6.5 / 9.7 / 14.1 |
| Rate = C / contention, C = 18 / 25 / 35 / 50 MB/s, before the start was fixed | 7.8 / 6.7 / 5.8 / 5.3 | 11.7 / 14.0 / 17.7 / 16.0 |
| The same with C = 34 MB/s, after the start was fixed (3 runs) | 6.7, 6.8, 7.8 | 9.0, 9.7, 9.3 |

The last was the default until 63455a9, with C = 31 MB/s, together with a gentler decrease on slow reads.

A well-chosen fixed rate is at least as good on this one machine, because every node gets the same rate, and a wave ends with its slowest node. Decrease-and-increase gives some node
a bad streak, and that node holds up 7 cells. But the right fixed rate differs by a factor of 50 between this machine and a home link (`home-links.md`), so it cannot be the default.
It stays as `background.fixed_bytes_per_second`.

Read latency alone is too slow a signal here: a node sees 42 reads a second, and the wave lasts 200 of them. The time that a job loses in `sched_yield`, every 128 KiB, gives thousands of samples a second.

## What did not work

- **I tuned the controller for four rounds before I looked at when the slow reads happened.** Three quarters of them were in the first 750 ms, where no controller setting mattered. That histogram should have come first.
- **A wrong guess about the tail.** I blamed starvation of yielding threads for waves that ended 5 s late. It was the missed gossip.
- **`SCHED_IDLE` threads for jobs** gave the best figures: 4.2 to 4.6 s at p99 9.6 to 10.3 ms, with all processes in one scheduling group (3.6 s at 17 ms in separate ones). Rejected: such a thread gets 0.3% of a contended core,
  while it holds a Go processor and the collector waits for it. Any other busy program could then stall the node's reads and expire its proofs.
- **Sleeping 1 to 2 ms after a contended yield**: p99 15 to 20 ms. TLS and page-cache writes do not yield.
- **A 200 µs scheduler slice for all node threads** made it worse (20 against 13 ms): the clients, with default slices, lost against them.
- **Batches of 2 MiB** instead of 8: more CPU (174 against about 130 s), no better latency.
- **No garbage collection at all** (`GOGC=3000`) changed little once the buffers were pooled.

## Waiting for the run queue instead

With that rate the wave took 6.2 to 7.6 s and used 17 of the 32 cores, and p99 had no margin. A trace of the kernel's scheduler in an unlimited wave, on a shared machine, showed why reads are slow:
190,000 context switches a second, and a p99 of 5.4 ms from a wake-up to running, 11.9 ms in the load generator. A thread that woke on an idle core waited 1.3 ms at p99.
The kernel of these VMs also packs threads onto few cores, so 45% of the wake-ups queued on a busy core while others were idle.

**The yields did almost nothing.** Each devnet node is its own session, and so its own scheduling group. As I read the scheduler, `sched_yield` then moves a thread back only within its group.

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

## Where the target is missed

The target is twice the roofline, 2.5 s. The wave needs about 80 CPU-seconds, which alone is 2.5 s on 32 cores, and the latency bound allows about two thirds of the cores.
The first 0.2 s are the newcomers' start. A system-wide profile of an unlimited wave, on a shared machine and before the wake-ups were reduced:

| Part | Share of CPU |
| --- | --- |
| Proofs: hashing 60%, copy from the page cache 20%, CRC and index the rest | 24% |
| TLS and sockets, bulk and foreground | 20% |
| Go scheduler, monitor thread and stack growth | 16% |
| Hand-off: reading, verifying and storing | 12% |
| Foreground handlers, gateway and load generator | 11% |
| Gossip, summaries and handshakes | 7% |
| Other | 10% |

Next, in order of expected gain:

1. One read for all pruners of a record. In this wave 2.3 nodes prune each record, and each has it proved separately. A nonce to which all of them contribute would save over half of the proof work. It changes the log format, and gains nothing for a single join.
2. Direct I/O for hand-off writes, which allocate and copy 3.3 GB of page cache. The newcomer's proofs would then have to read from disk.
3. Lanes for large records, by streaming several of them at once.

## Second pass

That section blamed the processors alone. The disk is saturated too: see [disk-operations.md](disk-operations.md). A trace of every request in one wave, on the shared machine, found the other surprise:

| Calls | Before | After |
| --- | --- | --- |
| Gossip | 30,391 | 11,301 |
| Replica writes / reads | 13,569 / 5,254 | The same |
| Summaries / fetches / challenges / pings | 4,923 / 3,135 / 2,912 / 2,952 | The same |

| Change | Gain by itself |
| --- | --- |
| Relays at most every 150 ms | The table above. Membership had 7 of 77 CPU-seconds; not measured afterwards. My first version sent the relays along with announcements, to 26 members. |
| A known certificate is not verified again | 0.7 CPU-seconds in the profile |
| Consecutive keys skip the index search; counting sort for the lanes | Reads of mixed records on 32 threads from 0.28 to 0.27 ns per byte |
| A read buffer of 1 MiB | Reading and hashing from 0.81 to 0.78 ns per byte. 2 MiB gave 0.80; against 0.75 at 512 KiB in another series, 256 KiB gave 0.83 and 128 KiB 0.99. |
| Twice the slots on a node without reads | `prune` from 408,000 to 486,000 deletions/s, not alternated. One slot on 16 nodes was why it kept only 15 cores busy. |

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

Not built:

| Option | Why |
| --- | --- |
| One nonce for all pruners of a record | It would save about 10 of 77 CPU-seconds, but no disk time, and nothing after a single join. The log format forbids a repeated nonce, so every verifier would change. |
| CRC-32C with AVX-512 | `klauspost/crc32` has it switched off, as not significantly faster than SSE 4.2 even on Zen 5. |
| Proofs from mapped files | The mapped pages would count as resident, or cost a TLB shootdown per chunk. |

Next: fewer disk requests per upload on a filesystem without a journal, and then the shared nonce.

## Third pass: waits for stalled members

A trace of each piece, fetch, audit and state change, on the shared machine, showed a wave of 3.4 s whose last 0.8 s used 9 cores. With `--paused 0` it was no faster, so I had ruled the paused nodes out.
That was wrong: at the first contact a member counts as stalled only after 500 ms, and five steps of a join waited that long for one.

| Wait | Change |
| --- | --- |
| A fetch went to a member that had never answered | Only members that answered the summary request get a batch first |
| 12 fetches exceeded a source's queue of 8, and the refused ones fell back to the paused member | A queue of 12; members that answered are the first fallbacks |
| The activation waited for a paused affected member before it surveyed the network, once for the pings and once for the confirmation | It surveys after 50 ms, or at once if that member has stalled |
| A reconciliation whose group had changed waited for the paused member, and then asked 14 more | It ends, and is retried in the new view. It also skips the 14 if 3 members disagree. |
| The members asked for a piece's size did not know the newcomer yet | It asks them again. This was also a fault: without a size, the whole cell became one step. |

The first, third and fourth change together, in 7 alternating pairs: 3.36 s (2.91 to 4.28) against 3.79 s (3.48 to 4.47), faster in every pair, at read p99 of 6.2 and 6.2 ms. They were not separated.
Four pairs for the second were lost in the host's contention (3.3 to 6.1 s on both sides), but fetches above 300 ms went from 6 and 4 per wave to none in four waves.
Series 8 in [baseline.md](baseline.md) has all of them on the dedicated machine.

Which limit remains, in single runs before the second and the last change:

| Wave | Time, s |
| --- | --- |
| Default | 3.2 to 3.9 |
| On tmpfs, so limited by the processors | 2.9 |
| No load limit, no budget and two slots, so limited by the disk | 3.1, 3.3; read p99 of 11 and 13 ms |
| Without uploads; without holes | 3.1; 3.6 |

Either limit alone is above twice the roofline of 1.3 s, so both would have to fall. The profile of 63 CPU-seconds is flat apart from the proofs: 18.6 proofs, 10.6 TLS and sockets, 7.0 the Go scheduler, 5.4 storing the hand-off, 4.0 membership, 2.0 summaries.

Scheduling moved work around without a gain:

| Variant | Hand-off, s | Time, s | Read p99, ms |
| --- | --- | --- | --- |
| Hand-off jobs never wait for the load | 3.4, 3.3 | 3.5, 3.3 | 7.1, 7.0 |
| They also have their own slot | 3.0, 2.8 | 3.4, 3.3 | 8.2, 8.2 |
| The same with a load limit of 1.75 for audits | 2.5 | 4.0 | 7.5 |
| Own slot, no waits, 16 fetches per piece and commits of 16 MiB | 2.1; on a contended host 3.1, 2.8, 2.9 | 2.7; 4.0, 3.6, 3.6 | **10.3; 13.0, 11.3, 13.1** |
| 12 fetches and commits of 8 MiB alone, on that host | 3.6, 3.8, 3.8 | 3.7, 3.8, 3.9 | 7.4, 8.0, 7.4 |
| The default on that host | 4.8, 4.1, 3.8 | 4.8, 4.1, 3.8 | 10.9, 7.8, 6.8 |
| First pieces an eighth as large, so that audits start sooner | 3.5 | 3.6 | 6.8 |

The run of 2.7 s is the fastest that I have seen on a disk, and void. The deeper window may gain a little, but it doubles the bytes in flight on a home link, where it has not been measured.

Next, for the processors: the shared nonce, and provers that skip the CRC (2 CPU-seconds) until a proof fails. For the disk: fewer requests per upload, which are 2.5 per replica write now.
