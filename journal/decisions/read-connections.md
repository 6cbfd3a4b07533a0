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

[The later series on 80 machines](full-size-runs.md#the-series-with-direct-reads) had a read p99 of up to 999 ms before its returns. **Emulation did not reproduce a regression at 100 Mbit/s.** The [next section](#where-the-slowest-reads-spend-their-time) has a likely cause.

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

## Where the slowest reads spend their time

A temporary build logged each part with its connection, each disk read of a holder, and each client's latency. Times are in ms.

**The bound of 1 s is about the time of a read above 3 MB, and such reads are about 0.5% of all.** Their share varies with the popularity of a few records, and by chance among 1,600 reads. Near 1%, the p99 jumps from the time of a 2 MB record to theirs.
In [six later baselines](full-size-runs.md#the-series-with-an-early-disk-read), shares of 0.19 to 0.50% gave 568 to 594 ms, 0.62% gave 680, and 0.87% gave 776. That may explain the earlier void runs, which did not record the share.

**Wrong guess: seed 7 always makes that share 0.95%.** Its 14th record has 3.27 MB, and I took that for the 14th most popular. But the ranks follow the order in which several workers finish deriving the keys, in which a large record falls behind. The measured shares average 0.5%.

| Records above 2.5 MB, among 80 emulated machines on 32 cores | Median | Roofline for 4 MiB |
| --- | --- | --- |
| The size | 82 | 80 |
| The parts | 500 | 80 and 350 |
| To the client, after the hash is verified | 360, by difference | 355 |
| In all | 940 | 865 |

So such a read is within 10% of what two transfers in a row allow, and only sending unverified bytes would halve it. In 284 further reads of over 2.5 MB, the last part came 95 ms after the link's limit, and 50 of those were the last three parts, which wait for the repair of a loss.
**With 20 Mbit/s uplinks the bound of 1 s is below the roofline**: the p99 record of 2.1 MB takes 80, 260 and 890 ms. I therefore did not run the two controls for `hedgeDeviationCount` and `Ticket.TryRepeat`, which affect only the first 80.

| Suspect | Evidence | Share |
| --- | --- | --- |
| Handshakes and slow start | p99 in the first, second and third 10 s after a restart of 80 nodes: 806, 586, 530; up to 64 KiB 489, 339, 310. Of the parts, 32, 7 and 5% took the main connection, where the fifth in a queue needs 228 instead of 89. | Large for 10 s, which the warm-up covers. **Not for a network that is always cold.** |
| Queueing behind proofs | With every disk reading proofs all the time, a holder's read takes 49 at the median and 101 at the 90th percentile. The capped virtual disks serve requests in bursts every 100 ms. | Up to 100 per read |
| Loss recovery | A lost last segment or request costs 300. A record of up to 96 KiB has one holder, and a second was asked only after 4 round trips. | Decides the p99 up to 64 KiB |
| Seeks | 10 at the median, and 36 at the p99 of those above 5 | Small |

### Changes

Each read drew its variant at random. Cells are the time in the entry node for records of 26 to 64 KiB: median, 90th and 99th percentile, of 250 to 580 reads.

| | 20 machines, 60 seeks/s | 14 machines that read proofs all the time | 80 machines |
| --- | --- | --- | --- |
| Before | 191, 249, 465 | 234, 345, 399 | 176, 253, 474 |
| The holder that reports the size reads the first block meanwhile | 170, 248, 407 | | |
| A second holder after 1.75 round trips instead of 4 | 193, 254, 425 | | |
| **Both** | 170, 231, 345 | 172, 246, 310 | 169, 246, 401 |
| Both, and each holder prefetches the whole record; for the other half of the keys | | 176, 268, 398 | 168, 189, 275 |

The last row cannot differ from the one above it at these sizes, so it shows the noise. Neither change repeats more parts: 1.00 per needed part.

| Tried and dropped | Result |
| --- | --- |
| Each holder prefetches the whole record, so that a repeated part needs no second seek | Above 1.2 MB on busy disks, 522 and 678 against 431 and 716, in 26 and 19 reads |
| Parts paced at 11.5 or 13 MB/s instead of 10.5 | Above 2.5 MB, medians of 583 and 570 against 580, in 74 to 105 reads each |
| The stream of a proof pauses for clients' reads, as it does for uploads | In `BenchmarkProofsOnHardDisk/reads` a read took 37 to 40 ms instead of 51 to 62, but proofs fell from 130 to 125 MB/s, and from 10 to 7.3 MB per seek. An impaired return is bound by that rate. |
| The first and the third of these, for records above 2.5 MB only | On busy disks the medians were 681 to 697 against 738, in 25 to 70 reads each. The host was overloaded, so that is within the noise. |
