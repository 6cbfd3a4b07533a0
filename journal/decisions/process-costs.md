# Process-wide costs of a membership event

## Problem

On 1,000 nodes a returner cost the network 49 CPU-seconds ([full-size-baseline.md](full-size-baseline.md)). This entry is about what each process and each connection costs, whatever the protocol does.

## Method

Two runs of the same event differ by 15% or more, which hides every gain below. So **one cluster ran all builds**: a wrapper given to `devnet up --binary` chose the build by the node's number.
With 32 rings the nodes do nearly the same work, and the mean CPU time of 18 to 45 nodes has a standard error of 1 to 2%. That works only for a change whose effect stays in its own process.

Unless stated otherwise: 100 nodes with `GOMAXPROCS=2` on 5 cores of a shared VM, `hour` = 2m, 3,000 records, 50 reads and 50 statuses a second. A tenth of the nodes is killed and evicted (40 s), and returns (20 s).
Shares are from `perf record -e cpu-clock -g`, with the kernel.

| % of the nodes' CPU time at 91e15c3b | Load alone | Eviction | Return |
| --- | --- | --- | --- |
| Collector: marking, sweeping, returning memory, page faults | 35 | 22 | 13 |
| Go's scheduler and monitor thread | 21 | 17 | 9 |
| Allocation | 4 | 6 | 7 |
| Sockets; TLS records | 4; 2 | 6; 3 | 7; 3 |
| Stack growth | 2 | 3 | 3 |
| Encoding and decoding | 1 | 2 | 3 |
| Dials and handshakes | 0 | 2 | 1 |

Wrong guess: that sockets lead. They and TLS take a tenth. The collector ran with 3 to 10 MB of headroom, although the limit is 64. It grew by a quarter per collection, and any 5 quiet seconds
ended it with two forced collections. On a busy core a mark phase lasted up to 250 ms, during which a read that allocates must assist.

## Changes

| Change | Gain by itself | Cost |
| --- | --- | --- |
| A small heap returns its memory after 15 quiet seconds, not 5 | 35% under load alone, 9% in the eviction, 8% in the return | A lightly loaded node keeps 40 MiB instead of 25 |
| In a burst, the headroom grows at once to 4 times the scanned bytes | A further 3% and 1% | 5 MiB more under load, and 0.8 MiB when idle |
| A task's stack grows to 16 KiB in one step | Stack growth from 3.3% to 1.5% of the profile | A waiting task holds 16 KiB until a collection |
| **These three** | **25% under load alone, 15% in the eviction, 8% in the return** | **Anonymous memory: 45 to 50 MiB instead of 24 to 34 under load; 20.9 instead of 19.4 after 40 idle seconds** |
| The transport refreshes its neighbours before it evicts a connection | A returner's handshakes: 919 before, 330 after; its CPU time: 3.0 and 2.6 s. Means of 10 each, among 300 nodes with 16 rings and `max_connections` = 112. | None seen |
| An unsynchronized node builds one report for probes per second | Not measured alone: the row above includes it. Those reports were 4.6% of a returner's profile on 1,000 nodes. | A report can be 1 s old |
| `RangeSet.Search` has no closure and copies no key | 40 to 21 ns among 32 ranges. 1 to 2% of an event, which is within the error. | |
| [Up to 1,536 dials at a time](../bugs/reads-wait-for-hung-dials.md), not libp2p's 160 | Behind 400 dials to silent peers, a read to a live one failed after 15 s, and now succeeds at once (`TestReadDoesNotWaitForDialsToSilentNeighbors`) | Up to that many sockets |

The transport had learned its neighbours only at a sweep, and the first sweep follows the start by 15 s. Among 1,000 nodes there are about 330 neighbours and the limit is 256, so a starting node closed and dialed them in turn.
No benchmark on one machine had more neighbours than the limit.

In `bench churn --nodes 150 --read-rate 300 --upload-rate 75 --churn 0.1 --records 6000 --idle 30s --duration 60s`, half of the nodes had the first five changes. In 45 s they used 37.2 CPU-s against 39.3,
and the collector 3.9% against 9.0%. Their PSS was 18.2 MiB against 16.8 when idle, and 29 against 21 under load. That one run was void by its p99 with missing keys, 189 ms; stored keys had 36.

With the 15 s, a node with 40,000 members used 1.9% of a core instead of 2.5%, but 152 MiB instead of 137 (`bench members --duration 100s`, two runs each). So a heap above 64 MiB keeps the 5 s.

## Bulk connections

On 1,000 nodes a newcomer made 2,250 handshakes, and those of bulk connections took 7% of its profile. It fetched 500 batches of 570 kB, each from another source, and dialed one connection per 8 parts.
`bench home --newcomers 3` on emulated home links, three runs, in which the newcomers took turns with each threshold. Rates are from 5 to 95% of the bytes.

| Parts per bulk connection | 56 founders of 70 MB: connections; MB/s | 14 founders of 200 MB |
| --- | --- | --- |
| 8 | 140 to 168; 11.0 to 11.3 | 71 to 77; 11.5 to 11.6 |
| **32** | 44 to 57; 10.8 to 11.1 | 67 to 68; 11.6 to 11.8 |
| 128 | 1 to 4; 10.9 to 11.4 | 30 to 38; 11.2 to 11.3 |

The runs with 56 founders were void by a read p99 of 1.1 s, as was one with a single newcomer and 8 parts (1.03 s, and 1.11 s before its join).
With 20 founders, uplinks of 20 Mbit/s and 0.3% loss, 8 parts gave 11.2 to 11.5 MB/s and 32 gave 10.7 to 11.5; to the last byte, 9.3 to 10.1 and 8.1 to 10.3. Those three runs were void by read latency, as earlier ones with such uplinks.

## Tried and not kept

| Option | Result |
| --- | --- |
| Profile-guided optimization, with a profile of this workload | 591 against 583 ms per node in the eviction, 675 against 671 in the return |
| No collection below 200 MiB, as the bound | 15% and 10% in separate clusters. Page faults doubled. |
| A headroom that quadruples per collection, or of 8 times the scanned bytes | 2 to 5% more, for 2.3 to 3 MiB of an idle node's memory |
| 128 idle workers instead of 16; stacks of 8 KiB | Stack growth stayed at 1.1 to 1.9%; it stayed at 2.6% |
| The caller writes a small request itself | 462 against 452 ms, and as many context switches |
| Pooled timers, and raw socket calls without closures | 460 against 452 ms |
| Pooled buffers for bulk parts of 32 KiB | A newcomer allocated 200 MiB instead of 310 in its first 11 s, and used 2.4 to 2.5 CPU-s instead of 2.2 to 2.6 |
| An idle node keeps every connection that it has used within 30 s | A returner's handshakes: 368 against 330 |
| 2 Go processors instead of 4 | 3% and 0%, and a tenth fewer context switches |
| `GOMAXPROCS=1` | 17% and 8%, and half of the context switches. A read would wait behind each proof. |

A start is not the cost: a process with 1,000 members answers after about 40 ms of CPU time. A status takes about 0.4 ms.

## Checked in the transport

- Within a connection, a read waits for at most one batch of other frames, and 64 KiB in the kernel. Inbound handshakes have no queue or slots.
- A failed dial blocks calls to that peer for 200 ms, and any connection from the peer or new address ends that. libp2p's own backoff is cleared before each dial.

## What is left

The scheduler takes 9 to 16%, because each goroutine that becomes ready wakes another thread. The creation of checkpoints takes 6 to 8% among 100 to 200 nodes: each pass walks the nearby members of every cell.

On 1,000 nodes at 4ac26367, which lacks the threshold of bulk connections, a returner made 825 handshakes instead of 1,240, and a newcomer 1,170 instead of 2,250. Changes to gossip share in that.

- **A gateway there makes 6 handshakes a second without any event.** It keeps 256 connections besides its 330 neighbours, and dials parallel ones for records of 1 MiB. A higher limit would help only networks of about this size.
- **The 2.2 to 3.3 health probes per node and second** were measured soon after the pauses had begun, probably while the follow-ups spent their burst of 256. During the return a node sent 1.2 to 1.5.
- **A newcomer's 8,800 parts of 32 KiB and 1,760 reads of clocks** serve its queueing delay of 10 ms, and were left alone. The downloader's task takes 9% of its CPU time.
