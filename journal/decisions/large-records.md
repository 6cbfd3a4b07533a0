# Large records on home links

## Problem

At edc7aa7, a read of 4 MiB was transferred up to 7 times on 20 Mbit/s uplinks, because it was hedged on elapsed time. An upload left the entry node 7 times.
Bursts of either failed with every node up, and the gateway learned a record's size only after it held the bytes.

Moving each record once is not enough. The p99 record has 2.1 MB, and one CUBIC connection at 80 ms and 0.1% loss carries about 0.7 MB/s by the Mathis formula.
Traces showed even less, 0.3 to 0.5 MB/s, presumably because these connections are mostly idle and restart each time. A read in 1 s therefore needs several connections.

## Measurement

`fenwick bench requests --records 2500 --baseline 90s --seed 1 --tuning replication.cache_bytes=-1`: 20 emulated machines with hard disks, 100 Mbit/s, 80 ms and 0.1% loss; 40 reads/s and 8 uploads/s.
Early runs lasted 60 or 75 s, and the first of edc7aa7 had 1,000 records. Each figure is one run, in ms, and most ran on a shared, busy host.
An upload p99 rests on 5 to 7 samples, so differences below 15% are noise.

## Reads

| Design | p99, all sizes | p99 above 64 KiB | Peer bytes per byte |
| --- | --- | --- | --- |
| Whole record, hedged on elapsed time (edc7aa7) | 1,640; 1,419 with one failure; 1,154 on a quiet host | 5,016; 2,976; 2,203 | 2.17; 1.00; 1.00 |
| Parts from one holder (bca450f, with `others` left empty in `downloadRecord`) | 2,206 | 3,778 | 1.00 |
| Stripes, at most a sixth of the parts hedged | 719, 673, 756, 686 | 851, 916, 1,132, 963 | 1.15, 1.10, 1.10, 1.11 |
| **Stripes, at most a tenth hedged** | 667, 655 | 869, 926 | 1.06, 1.06 |

One transfer from one source is slower than the wasteful original, whose duplicates at least raced. The p99 up to 64 KiB was 314 to 352 with stripes.

- The first reply has only the size. It comes from the index, so it costs no seek and can be hedged freely. A first part would add a disk read before the other holders can start. That variant was not built.
- A holder reads aligned blocks of 256 KiB, and gets adjacent parts, so that a stripe needs one or two disk reads. Caching whole records instead would thrash in a burst. Neither was measured by itself.

## Uploads

| Design | p50 | p99 | p99 at 20 Mbit/s | Entry bytes per byte |
| --- | --- | --- | --- | --- |
| Fan-out (edc7aa7) | 278 | 2,450, 3,699 | 12,150 | 6.25 to 6.75 |
| Tree through one member, whole records (edc7aa7, `write_path = "forward"`) | 427 | 7,131 | | 2.25 |
| Scatter to the group (7ed95f6) | 277 | 1,623, 1,710, 1,606 | 3,028, 2,837 | 1.05 to 1.09 |
| The same, with a window of 4 and a relay's reply after 2 targets | 280 | 1,858 | | 1.08 |
| **Scatter to the group and 7 neighbors** | 279 | 1,093, 1,047, 1,047, 1,076 | 2,804, 2,658 | 1.11 to 1.17 |
| The same, with a window of 4 and later hedges | 283 | 1,218 | | 1.08 |

A streamed chain was not built. It cannot beat one connection, and the single-holder reads show what that gives.

I expected 7 relays to meet 1.5 s. But each relay is limited by the slower of its two hops, and together they reached 2.3 MB/s. Tuning the window did nothing; more connections did.
A relay keeps no state, so any node can be one. On 20 Mbit/s uplinks the neighbors gain little, and may cost reads: their p99 was 1,179 and 1,416 with them, and 970 and 980 without.
No request failed in those four runs. At edc7aa7 the read p99 was 2,963, and 2 of 2,401 reads failed.

The request for receipts follows the scatter, which costs a round trip. In return it is the ordinary write, with one path to a receipt, and it uses the view from after the transfer.

During a join and a return (`bench home` and `bench return` with `--node-size 400MB`, before the bulk hand-off), the read p99 was 692 and 600, and the upload p99 1,183 and 966.

## Fast links

The first version lost 20% of large uploads on loopback. With saturated processors, hedges after 20 ms repeated 14% of the parts, and a repeated part is relayed 7 times.
Pooled buffers alone showed no gain. The least hedge delay is now 200 ms. Medians of three alternating runs on 32 dedicated cores, ed2d1ad against bca450f:

| Per second | 4 KiB | 256 KiB | 4 MiB |
| --- | --- | --- | --- |
| Reads, before and after | 187,000, 179,000 | 31,000, 30,700 | 1,443, 1,464 |
| Uploads, before and after | 31,800, 32,900 | 1,025, 1,093 | 77, 71 |

All ranges overlap, but an upload of 4 MiB takes 144 ms of CPU instead of 116, and one of 256 KiB 10.6 instead of 9.4. It has 16 more messages per member, or one more, and each member copies it once more.

## Admission

A fixed assumption about the link would refuse bursts on fast links, and a single upload's rate measures the round trip, not the link. So requests queue, and the rate is measured only while some wait.
With an upload limit of 2.5 MB/s, 32 concurrent reads of 4 MiB now all succeed with 1.13 bytes per byte, and so do 8 concurrent uploads.
1,000 concurrent reads of 4 MiB peak at 323 MiB.

## What failed

- With 4 MiB always admitted, a burst at 3 Mbit/s queued for longer than a scatter waited. The scatter gave up, members reported missing parts, and the entry node sent 7 whole copies.
  Now 2 MiB are admitted, other transfers' progress keeps a transfer alive, and a failed scatter is repeated as a scatter.
- A request near the limit passed the first estimate and was refused 9 s later. An accepted request now has a fifth more time.
- After a wrong hash, I first read from each holder alone. With one flipped bit and 500 kB/s per holder, that never ended in time, and the damaged copy was never verified. Digests of parts replaced it.
- 64 parts of one byte could hold the whole table of uploads. The slowest now give way. Writes without any part could then still fill it, by their bytes or by the entries that they left behind. Now those give way too, and only distinct, valid parts count as progress.

## Stalls

A 404 waited 2 s for a paused member. The replies that its earlier pause had held up all counted as round-trip samples, which raised the estimate to 7 s in a test. Now only the ping counts.
Besides, one silent member gets only the time of a read after 5 absent votes. Two get longer, because three false votes could then hide the honest holders.

## The chosen design at two uplink rates

`fenwick bench requests --records 2500 --baseline 90s --tuning replication.cache_bytes=-1`, with 20 emulated home machines on a virtual machine with 8 cores. One run each; no request failed.

| Uplink | Read p99 | Up to 64 KiB | Upload p99 | Peer bytes per byte read | Entry bytes per byte uploaded |
| --- | --- | --- | --- | --- | --- |
| 100 Mbit/s | 667 ms | 314 ms | 1.08 s | 1.06 | 1.11 |
| 20 Mbit/s (`--uplink-mbit 20`) | 1,179 ms | 545 ms | 2.66 s | 1.05 | 1.11 |
