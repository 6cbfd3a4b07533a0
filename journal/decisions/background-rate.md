# A fixed against an adaptive rate for background work

## Problem

`fenwick bench reclaim` must finish quickly and keep read p99 under 10 ms (its p99 without a wave is about 1.6 ms). Its 48 nodes share 32 cores, so hand-off and
proofs take processors from reads. All figures are from a dedicated 32-core VM, full size, mostly with `--baseline 2s`, and **single runs** unless a count is given.
Identical runs differed by about 15% in time and 3 ms in p99, so small differences below mean nothing. `docs/benchmarks.md` has the final alternating runs.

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

[run-queue-limit.md](run-queue-limit.md) has the design that replaced the yields.

## Weights and thresholds at 7316e22

The weights are 16 for repair, 4 for hand-off, 0.5 for rewrites and the scrub, and 2 for audits, rising to 16 as the disk goes from half full to full.
A peer with 12 jobs waiting gets "busy". No job holds a slot while it waits for a peer. On x86, jobs hash 16 records at a time with AVX-512, and otherwise 2 with the SHA instructions.

Their byte rate falls, to no less than 24 MiB/s, while over 2% of the node's reads are slow: above both 4 times the idle latency and twice that latency plus 20 ms,
not counting the disk's time for 8 MiB of a running proof. A node that serves no reads has two slots and no rate limit.
