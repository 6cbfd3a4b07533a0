# Requests during a join wave

## Problem

A wave of 16 newcomers on 20 founders was void, with a read p99 of 1,300 ms and an upload p99 of 2,354. Such a wave fills every newcomer's downlink and about 80% of every founder's uplink.

A busy host cannot emulate it: the switch ran 40 ms late, and newcomers got 21 to 41% of their links. So all runs here used capped machines, with 10 founders of 1 GB and 8 newcomers.
Their traffic crosses tunnels that use their own 2 cores. A run has about 1,200 reads and 250 uploads, so an upload p99 is the third slowest.

## Profile

A temporary build logged each phase, each part and each probe. With [parallel connections](parallel-connections.md), the slowest 2% of reads spent about 135 ms on the size, 950 on parts and 200 on the client, and under 40 on a disk.
The slowest uploads spent 340 ms on the client, 1,800 on parts and 230 on receipts, of which the store took 60.

My first guess was the congestion estimate, which delays repeats. Switching it off changed nothing. The parts showed three other causes:

1. Hand-off kept 40 ms in the queues, 20 at each end. The initial windows of 40 or more connections did not fit behind that, and whole windows were lost, which cost about 800 ms.
2. Those losses left connections with windows of a few segments, which an idle connection never regains. Parts of one initial window then took 2 to 6 round trips. I inferred both causes from the parts' times and the counts of retransmissions.
3. The repeats were used up on parts that were only slightly late.

## Changes

Each row includes those above it, and is one run unless it shows two. Changes within a row were not measured separately. Times are p99 in ms.
Seed 1 is a hard case: 9 of its 210 uploads exceed 2.5 MB, where 1.5 are expected.

| Build | Seed | Reads | Up to 64 KiB | Through newcomers | Uploads | Share of the link |
| --- | --- | --- | --- | --- | --- | --- |
| Before | Fresh | 1,070 | 392 | 1,453 | 1,923 | 0.835 |
| Parallel connections. Sources delay hand-off for the bytes of requests, half of the time in the first run | 1 | 999, 939 | 490, 444 | 1,442, 1,421 | 2,611, 2,296 | 0.859, 0.853 |
| Paced parts; receivers delay hand-off too; reads repeat long overdue parts | 1 | 832 | 462 | 961 | 2,052 | 0.824 |
| Slowed connections are replaced; no parts on the main one; paced parts are spread evenly; 10 ms of queue | 1 | 673 | 363 | 914 | 1,531 | Not measured |
| **Relays are paced to 60%; uploads repeat long overdue parts** | 1 | 590 | 300 | 1,015 | 1,645 | 0.836 |
| **Joining members do not relay** (7765d7c) | Fresh | 598, 600 | 355, 324 | 734, 852 | 1,282, 1,034 | 0.855, 0.845 |
| The same with one newcomer | Fresh | 480 | 259 | 762 | 932 | 0.905 |

- More connections alone did almost nothing in a wave. Nor did the sources' delay by itself: switched every 6 s, its effect was within the noise. I kept it without a test of the final build that lacks it.
- Queues of 10 and 20 ms, switched in the same way, moved 86.0 and 86.3 MB/s, with median round trips of 110 and 118 ms.
- I tried to win link share back with 16 ms, and gave relays 18 parts instead of 12. Retransmissions nearly doubled: reads had 804 and 666 ms and uploads 2,085 and 1,984, for a share of 0.845.
- The first pacing restarted at the first peer for every part, and so filled one relay after the other.

## Slow uplinks

A part takes 13 ms at 20 Mbit/s, so a queue of 10 ms cost such a join an eighth of its rate. The target is now 1.4 times a part's time, from 10 to 20 ms.
`bench home --nodes 16 --node-size 300MB --uplink-mbit 20 --seed 1`, emulated on a busy host, one run each. No request failed, and all three runs were void by read latency.

| Target | MB/s while copying | Share of the link | Read p99 | Through the newcomer | Upload p99 |
| --- | --- | --- | --- | --- | --- |
| 10 ms | 9.0 | 0.71 | 2,164 | 1,420 | 2,550 |
| 20 ms | 10.4 | 0.83 | 1,547 | 1,988 | 2,472 |
| **By the part's time** | 10.5 | 0.79 | 1,674 | 3,412 | 2,598 |

I did not repeat the wave on capped machines with this change. In an emulated wave at 100 Mbit/s, whose latencies the busy host spoiled, the target was 10 ms in 90% of the adjustments.

## What remains

Records over 2.5 MB miss the bounds: with seed 1 the median of such reads was 1,150 ms, and of such uploads 1,570. An upload spends about 300 ms on the client, 1,130 on parts and 170 on receipts.
Each part goes to about 10 members and joiners over uplinks that hand-off shares, and 12 parts per relay carry about 5.5 MB/s.

While they copy, newcomers get 92% of the spare link. At this size the start, unequal shares and the activation take about 6 of 62 s, so the share is at its target of 0.85 and not above it.

The delay assumes a link of at least 100 Mbit/s, so on a slower one it yields too little. On a faster one that also serves clients, hand-off may grow by only a tenth per second.
A read or upload of one distant record is paced to 10.5 MB/s on any link.
