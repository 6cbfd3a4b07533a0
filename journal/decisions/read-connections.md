# Large reads among 80 machines

## Problem

Striped reads had a p99 of 667 ms among 20 emulated machines. Among 80 real ones with 32 rings it was 986 ms without churn, and 1,205 ms during a return, which made that run void.
There the client's bytes also cross the gateway's 100 Mbit/s link, which adds 170 ms for the p99 record of 2.1 MB.

## Method

A temporary build drew its variant at random for each read, and logged when each part arrived. One run of `bench requests` then compares all variants under the same load.
Times are for the transfer of the parts, in ms, as median and 90th percentile. The request for the size adds 82.

The traces showed most connections delivering one part of 32 KiB per round trip, whatever had been requested: their congestion windows stayed near 23 segments.
Each pair of 80 nodes is rarely busy, so a window seldom gets the chance to grow.

## Options

| First run, 1,016 reads | 0.5 to 1 MB | 1 to 2 MB | Over 2 MB (16 to 26 reads each) |
| --- | --- | --- | --- |
| Window of 4 parts, as before | 454, 610 | 591, 749 | 837, 1,182 |
| Window of 8 | 426, 649 | 652, 1,111 | 841, 1,249 |
| Window of 16 | 419, 694 | 617, 1,028 | 1,396, 2,040 |
| Window of 4; repeat up to a quarter of the parts after 200 ms | 413, 501 | 532, 618 | 972, 1,231 |

My first guess, a larger window, was wrong. It only leaves more parts behind a slow connection.

| Second run, 698 reads, all with the earlier repeats | 1 to 2 MB | Over 2 MB (22 to 34 reads each) |
| --- | --- | --- |
| One connection per holder | 514, 667 | 801, 1,140 |
| 2 more, dialled when the read starts | 533, 648 | 737, 864 |
| 4 more | 531, 651 | 677, 796 |

A handshake takes about 4 round trips, so further connections help only the largest reads.
Repeating a quarter of the parts cost 1.23 peer bytes per byte read, above the limit of 1.2.

## Choice

Reads repeat up to a sixth of their parts, after 75% of the mean latency. From 1.7 MB on they open 4 more connections per distant holder, which is 28 handshakes for about 1.5% of reads.
That left the p99 of a return at 1,005 ms. So reads from a distant group now also ask 6 holders for a first part together with the size, which saves one round trip.
It costs 6 more small messages on each such read, and is limited to 16 reads at a time.
With that, the [returns](full-size-runs.md) on 80 machines were valid.

## Have large reads regressed since a6acd1e?

[The later series on 80 machines](full-size-runs.md#the-series-with-direct-reads) had a read p99 of up to 999 ms before its returns. **Emulation did not reproduce a regression at 100 Mbit/s, and the cause stays unknown.**

Each row is one pair of `bench requests`, each build with its own binary, 25 to 30 MB per node and 4 cores of a busy machine. Cells are a6acd1e; e2bf0a88. Times are in ms.

| Run | Read p99 | Of large reads | Up to 64 KiB | Peer bytes per byte |
| --- | --- | --- | --- | --- |
| 16 nodes, 24 reads/s, 40 s | 651; 711 | 868; 1,276 | 199; 259 | 1.028; 1.056 |
| 48 nodes, 96 reads/s, 30 s | 602; 556 | 857; 841 | 354; 293 | 1.046; 1.037 |
| 16 nodes, 20 Mbit/s uplinks, 32 reads/s, 35 s, seed 1 | 1,903; 2,667 | 3,010; 3,774 | 364; 502 | 1.071; 1.056 |
| 16 nodes, 20 Mbit/s uplinks, 32 reads/s, 35 s, seed 2 | 1,069; 1,094 | 2,334; 1,454 | 359; 419 | 1.043; 1.040 |
| 16 nodes, 20 Mbit/s uplinks, 32 reads/s, 35 s, seed 3 | 1,065; 1,096 | 3,088; 2,473 | 316; 317 | 1.072; 1.063 |

Another benchmark shared the cores for some seconds of the newer build's first run. The pairs with slow uplinks ran at the same time.
All six runs are void by read latency, and each p99 rests on about 11 reads. The newer build had the higher one in all three pairs, by 40, 2 and 3%, but the lower one for large reads in two. A regression there is neither shown nor excluded.
With slow uplinks, small reads were slower in the newer build in seeds 1 and 2, which no control has explained.

On separate machines, 1c66dc2 itself had a baseline of 1,161 ms on one set of VMs and 581 on another. That makes the VMs a candidate, not a proven cause.
The emulated stores were too small for sorts, and clients' bytes do not cross an emulated link. The simulator's large reads were not compared.

**Next step.** Alternate both builds on the same 80 machines without a return, and record each slow read's entry node and holders: slow VMs would concentrate them.
For slow uplinks, run 10 minutes per build. The first control is `hedgeDeviationCount` = 4, as in a6acd1e, and the second is to allow every `Ticket.TryRepeat`.
