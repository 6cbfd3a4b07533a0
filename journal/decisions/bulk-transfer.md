# Bulk transfer over lossy home links

## Problem

Each cell fetched on its own: 6 batches of 1 MiB in key order, each a single reply on the connection that reads also use.

- One CUBIC connection carries about 0.7 MB/s at 80 ms and 0.1% loss. An emulated join used 33% of its link, and read p99 was 1.5 s.
- Consecutive keys lie in many segments, so a source read 0.25 MB per seek even from a sorted store.
- A full node found out only when it stored a batch, and fetched it again at each retry. Pruners pushed to it likewise.

## Designs

| Option | Verdict |
| --- | --- |
| More batches at a time, and nothing else | Not built. One ring offers 14 sources, and a fixed window is wrong for every other link. |
| Stripe each message across connections in the transport | Not built. It needs reassembly and flow control in the transport, where the simulator cannot run them, and cannot use a second source. |
| Stateless requests for byte ranges, with read-ahead through the page cache | Not built. An eviction costs seeks, a partial read checks no checksum, and disk time hides the queueing delay. |
| **The source stages a batch in memory, and the receiver pulls parts** | Chosen. It costs one copy on the receiver (3% of the CPU of a small-record wave), and up to 256 MiB on a source. |

A push became an offer, because the receiver then has one path with one reservation. Reporting free space to the pruner stops pushes only at the quota:
with a full filesystem the simulated pruner still sent 184 MB a minute, and now sends none. Free-space calls miss user quotas and inodes, so the node retries the refused write itself.

## Link

`fenwick bench home --dir /dev/shm --nodes 16 --node-size 400MB` on 8 cores, **one run per row**. A newcomer's p99 is the slowest of about 70 reads.

| Variant | Rings | Link fraction | Read p99, ms | Through the newcomer, ms |
| --- | --- | --- | --- | --- |
| Before (77c7e92, which also lacks striped reads; 20 nodes) | 1 | 0.33 | 1,490 | |
| **Final** | 1 | 0.92 | 701 | 930 |
| Without bulk connections | 1 | 0.66 | 754 | 945 |
| With windows that ignore the delay and only grow | 1 | 0.86 | 673 | 2,535 |
| Connections only for a source's current backlog | 32 | 0.83 | 686 | 599 |
| **Connections kept across small batches** | 32 | 0.90 | 616 | 983 |

The last byte was freed 0.3 to 0.7 s after the newcomer became active. Yielding the window to reads in progress was not measured by itself.

A returner among 60 cold nodes that lacked 72 MB had fetched 2, 13, 24, 36, 48, 60 and 72 MB after 1.3 to 7.3 s. Its window grew from 40 to about 85 parts, twice the bandwidth-delay product, because parts wait in cold connections.

## The delay signal

My first signal was the round trip of the latest ping. Two things were wrong with it.

1. In the simulated link test, the first pings already met the initial window's queue, which then counted as the base: 391 ms of standing queue at 10 Mbit/s.
   A probe before the first part, and a periodic drain, gave 26 ms.
2. With 20 Mbit/s uplinks, bursts of client traffic fill the queues in both directions. A window shrinks faster than it grows, so the windows decayed.

| `--uplink-mbit 20`, 1 ring; no request failed | Link fraction | Read p99, ms |
| --- | --- | --- |
| No join | | 1,244 |
| Latest round trip (2 pieces at a time; 12 in the other rows) | 0.46 | 1,458 |
| **Least of 3 one-way delays** | 0.83; 0.87 with 12 nodes | 2,268; 1,262 |
| The same, and a source yields 3/4 of its window after one sample above 40 ms | 0.79 | 1,522 |

The last variant is not in the code. Its pauses produce low samples, so the window keeps growing: the simulated uplinks had 109 ms of queue at 77% use. Whether it helps reads is within the noise of these runs.

## Wave of 16

`--nodes 24 --newcomers 16 --node-size 550MB` on 32 cores, three runs each, all valid.

| Rings | Link fraction | From all active to all freed, s | Read p99, ms | Through newcomers, ms | Disk bytes read per byte freed |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.76 to 0.79 | 2.0 to 3.6 | 848 to 889 | 886 to 993 | 7.1 to 7.5 |
| 32 | 0.77 to 0.79 | 11.5 to 12.2 | 827 to 845 | 1,019 to 1,155 | 10.9 |

**Both miss 0.85.** While they copy, the newcomers average 11.3 MB/s, which is 0.98. The largest share is 10% above the mean, and the start and the activation take about 5 of the 36 s.
With 32 rings the wave also misses the 10 s: its cells have 1 MB, so 4,800 audits keep the disks 79% busy. Both causes should shrink with larger nodes, which I have not measured.

## Seeks and reads

On the store's seek model with 6 GB, and one extra seek per batch:

| Batch | MB per seek |
| --- | --- |
| 1 MiB in key order | 0.25 |
| 8 MiB in key order | 0.8 |
| 8 MiB in disk order from a share of 32 MiB | 1.9 |
| **The same from 256 MiB** | 4.2; from 3.6 to 6.2 over a merge cycle |

A join reads each freed byte 8 times: the source, the pruner and 6 provers. I expected that asking the displaced node, with small steps, would turn two of those into cache hits. **It showed no such gain.**
Almost without clients, the emulated disks read 8.9 bytes per byte freed at 6.2 MB per seek, and 8.6 at 3.0 MB per seek with `step_bytes` of 8 MB.
The emulation drops a node's whole cache after each 40 MB, so it may hide a gain. But steps that fit a real node's cache would mean over 1,000 member records per join, to spare disks that are 6% busy. The steps stay large.

## Churn with full nodes

`fenwick bench churn --rings 1 --nodes 60 --records 40000 --idle 0 --hour 1m --duration 60s --churn 0.1 --read-rate 100 --upload-rate 30`, one valid run each:

| `--full` | Bytes moved per byte freed | Store bytes read per byte freed |
| --- | --- | --- |
| 0 | 2.00 | 18.8 |
| 0.1 | 2.12 | 18.9 |

## Thresholds at 38d6836

A source returns a share of at most one part at once, and one of up to 8 that fits the windows if round trips take under 10 ms and transfers under 100. Differences of up to 1 MiB go first, and cells with under 6 holders go in the order of fewest holders.

If the filesystem refuses records that fit the quota, the node keeps up to 7 MiB of them in memory, and transfers nothing more until it can write them.

One window bounds the bytes that the node has requested, and one those of each source. They start at about 100 and 20 Mbit/s, and are steered to a queueing delay of 10 ms, or up to 20 on slow links,
which the receiver measures by reading each source's clock. Delay that three quarters of the sources share is on the node's own link, and shrinks its window; the rest shrinks the source's.
Large reads take up to 3/4 of the node's window. Other traffic that keeps a router's queue full reduces a transfer to 4 parts per round trip.

From a round trip of 10 ms, parts travel on [bulk connections](../../docs/networking.md#further-connections), and yield to clients: a source delays its parts, and a receiver its requests, for the time that the bytes
of reads and uploads take on its link. That is at most 400 ms at once and a third of the time. The link is assumed to carry 100 Mbit/s, or a tenth more than in the last second.

| Event | Result |
| --- | --- |
| A request takes 1 s plus 4 times the usual latency | It is repeated, at a much faster source if possible. The timeout doubles, the window halves, and the overdue bytes stay in it. Time behind earlier replies that keep arriving does not count, because an upload limit hides its queue from the probes. A transfer that advances has no time limit. |
| A source stalls, fails, or times out 4 times in a row | Its batches go to others. |
| A source has 40 MiB staged for the peer, or 256 MiB in all | It answers "busy", and the share goes to another. It drops a batch after 20 to 40 s without a request. |

A receiver holds about 128 MiB of batches at most, and has at most 8 requests in one source's disk queue, which takes 12.
