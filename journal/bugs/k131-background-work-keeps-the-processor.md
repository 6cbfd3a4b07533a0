# K131: background work does not yield the processor

**Found by** a model that did not write the code, in the [run on 1,000 nodes](../decisions/full-size-baseline.md). Read p99 reached 3 to 15 s while many nodes returned or joined.
`join_wave_slows_reads.py` shows it on one machine: 12 nodes join 100 on 4 cores, under 50 reads a second.

## Cause

The governor's only signal was the latency of the node's own reads, and its only effect a byte rate of at least 24 MiB/s. A node of the script serves one read a second,
and needs no such rate to fill its 25th of a core. Most of the work is small requests, which the governor never saw: 37,000 for summaries, 17,000 challenges and 11,000 for gossip.

A read waits mainly in the **kernel's** run queue. The threads' `schedstat` counters, in intervals of 2 s:

| Waiting threads of the 100 nodes | Wait per time slice, ms | Read p50, ms | Slowest read, ms |
| --- | --- | --- | --- |
| 0.6 | 0.2 | 2 | 27 |
| 27 | 1.0 | 5 | 60 |
| 125 | 3.0 | 31 | 261 |
| 248 to 297 | 8.3 to 8.9 | 193 to 208 | 1,618 to 2,635 |

The waits in Go's run queue and for locks follow from that, because a preempted thread keeps its Go processor and its locks. In traces of 6 nodes, goroutines were runnable for 331 s in all,
and waited 181 s for locks, spread over many. The collector had 11% of the processor time.

## Fix

The governor samples the **scheduling delay**: how late a sleep of 50 ms ends, plus one pass through Go's global run queue (`sched/delay.go`). That needs no reads, sees other processes, and is portable.
A sample above 8 ms halves a window of steps, and a prompt one raises it by a quarter (`qos/processor.go`). There is no limit from 2 s after the last late sample, and no sample on an idle node.

- **New work waits first.** Batches of summary queries and the calls of table exchanges wait before their timeouts start. Waiting queries join the same batch, so there are fewer requests.
- **Work that has started gets 6 times as many steps**, from a credit of its own: peers' background handlers, proofs, fetches and compactions. A job pays for its bytes, or for its time if that is more.
- **Every wait is bounded**, and the earliest deadline goes first. Pings, heartbeats, evictions and clients' requests never wait. `rpc/yield.go` has the methods.
- **Scarce processors count as an overload**, after repeated late samples and until the window exceeds 8. The existing rules for one then apply: 2 small audits at a time, and no comparisons of complete cells for up to a minute.
  The congestion, which was their only other prompt signal, starts at 60 ms per ping, when reads already take a second. Background work also waits 1 s longer before it pings or asks a prover for its progress.

The simulator's runtime has no such meter, so its schedules are unchanged.

## Results

All runs are on 5 cores of a shared machine. "Off" is the same commit without the meter, so it includes the reductions of background work that were made at the same time.

| Alternating runs | Off | On |
| --- | --- | --- |
| `join_wave_slows_reads.py`: worst p99, s (2.13 and 1.69 before any of that work) | 0.56, 0.62, 0.63 | **0.21, 0.19, 0.17** |
| Its time to settle, s | 13, 13, 13 | 13, 13, 13 |
| `bench reclaim`, s | 4.1, 3.4, 3.4 | 3.7, 3.8, 3.4 |
| Its read p99, ms | 124, 70, 106 | 59, 90, 61 |
| Its bytes proved per byte freed | 3.6, 3.8, 3.7 | 4.1, 4.1, 4.5 |
| `bench starvation --unprovable 2000`, s | 3.6, 3.0, 3.4 | 3.3, 3.5, 3.3 |
| Its read p99, ms | 124, 71, 114 | 53, 64, 65 |
| `eviction_storm.py`: seconds until all vote, of 120 (one run each, side by side) | 109 | 99 |
| 4 nodes join 12 on 2 cores beside 16 busy loops: seconds to reclaim | 28.1, 26.4 | 29.1, 31.5 |

The benchmarks had `--nodes 16 --newcomers 8 --records 12000 --read-rate 300 --upload-rate 50`. Both builds exceed their bound of 50 ms there.
`eviction_storm.py` varies widely: earlier commits took 48 and 110 s off, and 111 and 117 s with the window alone.

**The cost** is about 15% more proof reading on a saturated machine, because fewer pruners share a read, and about 10% more time beside a program that takes most of the processors.

The parts by themselves, in single runs in which 20 evicted nodes return on one core to 120 on three:

| Build | Slowest read through the 120, s | Settled after, s | Prover queries; pings |
| --- | --- | --- | --- |
| Off | 4.0 | 40 | Not counted |
| The window | 3.6, 2.6 | 41, 40 | 101,000; 43,000 |
| With the overload | 2.0 | 31 | 57,000; 31,000 |
| With the later pings and queries too (prototype, then the final code) | 0.4, 1.1 | 23, 32 | 31,000; 7,000 and 53,000; 12,000 |
| With challenges and queries also waiting in their outbox (dropped) | 1.0 | 35 | 67,000; 20,000 |

The window alone lowered the median of reads through the returners from between 280 and 530 ms to between 65 and 210 ms. **Their first 4 s remain slow**, with reads of up to 3.9 s:
the 20 processes start and dial their neighbors then, which did not yield then ([the later fix](k131-dials-of-a-starting-node.md)). Gossip offers and the computation of views and checkpoints do not yield either.

## Options that failed

Single runs of a prototype with one credit for all work. Processor time is that of the 100 founders.

| What waits | Worst p99, s | Settled after, s | Processor time, s | Pings; prover queries |
| --- | --- | --- | --- | --- |
| Nothing | 1.37 | 16 | 44 | 8,400; 24,100 |
| Everything, handlers for up to 1 s, samples every 25 ms | 0.53 | 29 | 69 | 20,600; 33,200 |
| Audits and summary queries, samples every 60 ms | 0.84 | 18 | 52 | 8,300; 18,100 |
| Those, table exchanges and listings | 0.62 | 16 | 44 | 4,500; 3,100 |
| Those and jobs | 0.44 | 18 | 49 | 6,100; 6,700 |

Holding a request that has arrived costs more than answering it: its sender pings, asks for progress and retries. Hence the two credits.

Audits also waited before their start at first. The pruners of a cell then no longer challenge it together, so provers read 4.0 to 4.9 bytes per freed byte in a small `bench reclaim` instead of 3.0 to 3.6,
and it took 3.1 to 3.6 s instead of 2.9 to 3.3 (three alternating runs). Audits now yield through their proofs alone, whose delay narrows the pruner's window.

Not built: threads of low priority [stall the collector](../decisions/background-rate.md#what-did-not-work), and TLS and sockets keep the normal one. A bound on running handlers leaves 112 runnable threads even at one per node.
`/sched/latencies` misses the kernel's delay in waking the poller. `schedstat` and the processor's pressure exist only on Linux, and the latter counts cores that the node cannot use.

## Tests

`TestBackgroundWorkYieldsAScarceProcessor` is the former known-bug test with the same load and limit. Its simulated processor now also delays the sampler, because slow reads alone cannot tell a scarce processor from a slow disk,
for which 24 MiB/s stay guaranteed. `qos/processor_test.go` and `rpc/yield_test.go` cover the rates, the timeouts, the methods and the overload.
