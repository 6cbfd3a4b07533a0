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

The last is the default, with C = 31 MB/s, together with a gentler decrease on slow reads.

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

## Where the target is missed

The target is twice the roofline, 2.5 s. Without any limit the wave takes 2.5 times the roofline; within the latency bound, about 5 times. p99 reaches 10 ms when about 17 of the 32 cores are busy,
because each read needs about 8 thread wake-ups and any of them can queue behind work that does not yield. The foreground load takes 5 to 8 of those cores.

Next, in order of expected gain:

1. Fewer wake-ups per foreground request (answer reads on the connection's goroutine when the page is cached; one commit task instead of a goroutine per write). That frees cores and shortens the tail.
2. Multi-buffer SHA-256. Proofs hash many independent records, and 16 AVX-512 lanes should be 3 to 4 times as fast as SHA-NI. No maintained Go library offers it as a plain call.
3. Direct I/O for hand-off writes, which now allocate and copy 3.3 GB of page cache. The newcomer's proofs would then have to read from disk.
