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

## Thresholds at 38d6836

### Parts

A part has 32 KiB at a round trip of over 30 ms, and up to 256 KiB at shorter ones once the link has carried 8 such parts in a second.
Over long round trips, records of 1 MiB or more instead use [parallel connections](../../docs/networking.md#further-connections) and parts of 13 KiB, which an idle connection delivers in one round trip.
In a network of up to 200 members, which reuses those connections, so do all uploads over 64 KiB and reads over 26 KiB.
Such a transfer is paced to 10.5 MB/s, and a relay's copies to 60% of that, because many idle connections that start at once overflow a router's queue. A holder keeps up to 16 MiB of the blocks being read for a second.
For 30 s after the downlink has been measured below 4.8 Mbit/s, reads ask for no parallel connections and keep a third as many parts pending.

A peer gets its next part when it finishes one, so fast peers do more.
Its parts go to others when it fails or is late, and peers with an idle connection repeat up to a sixth of the parts at the end, and more if those are long overdue.
A peer is also late once it has taken 6 times as long as a repetition of one of its parts. A read repeats one part after 200 ms even if none has arrived, so one slow holder cannot keep them all.
A transfer is retried after 10 s without progress. A whole request has 25 s, so 4 MiB needs about 2 Mbit/s.

### Reads

The first reply gives the record's size. The entry node reserves the memory, and reads from up to one holder per 96 KiB.
If the whole group is distant and connected, and the node measures no [congestion](../../docs/timing.md#congestion), up to 16 reads at a time ask 6 holders for a first part together with the size. Those send one for a record of over 576 KiB.

### Uploads

The relays are the group's members and, for more than 448 KiB over long round trips, the next 7 nearest nodes, which keep nothing and replace joining members. A relay replies once enough members for a quorum have the part.

Parts stay in memory, at most 256 MiB on a node, and are dropped 10 to 20 s after an upload is abandoned. At the limit, the slowest incomplete uploads give way. A relay that alters a part costs the entry node 7 more transfers.

### Admission

Uploads of all sizes take turns on the entry node's uplink, and large reads on its downlink. The first request of every read, whose reply may be a small record, has a third queue.
A request starts while less is in progress than the link carries in a second, or than 6 MiB of large reads, 32 first requests and 2 MiB of uploads, counting all 7 copies.
Above a [congestion](../../docs/timing.md#congestion) of 150 ms, those three amounts shrink in inverse proportion to it. A hedge then waits 8 times the excess, up to 12.5 s, a late upload is not repeated, and a request that too few members answer gets 429 instead of 503.
For 30 s after the downlink has been measured, the 6 MiB shrink to what it carries in 3 s.
A rate counts only as far as the last two seconds confirm it. The node measures the link while requests wait, which takes one to two seconds of a burst.
It answers 429 to those that would not end within 18 s, and to those that are still queued on a full link after 25 s, or have by then received only some parts of a large record. So it does if a download fails while others fill the link.

A member reports a read of a record or a part, or a small write, that has waited 100 ms for its disk, so that disk latency is not measured as the link's rate.

| Request | Its turn |
| --- | --- |
| Small upload | Each copy counts until its member's receipt or report. The rest count until the fifth receipt or, once 2 have arrived, for 3 times as long as the latest took. A retry takes a new turn. |
| First request of a read, forwarded upload | It does not count from the report until the reply is ready. That makes room for up to 32 times the amounts above. |
| Large read | It does not count while most of its pending parts are reported. That makes room for 3 seconds at the measured rate. While such reads are the larger part of those in progress, and for a second after, a waiting read gets 429 only after 14 s. |

Before the uplink, a small upload waits until 5 members of its group each owe the node receipts for less than 32 MiB. That counts unfinished uploads, and ended ones whose copy the member has reported, each as at least 20 KiB.
It gets 429 once 3 members without such room have given no receipt for 5 s, or would give it after 18 s. So slow or hung disks delay only the groups that need them for a quorum.
Once uploads hold 192 of the gateway's 256 MiB, one of any size gets 429 at once if 3 members of its group each owe receipts for 16 MiB of reported copies.
A node counts only its own requests, so it also admits uploads to disks that other gateways or forwarders have filled.
An admitted upload that still waits for disks after 25 s, or that members with full queues refuse for 5 s, gets 429 if enough members for a quorum have given a receipt, for it or in the last 12.5 s for another. Otherwise it gets 503.
A late request is not repeated while the link is full, nor an upload that 5 members have stored or are storing. That upload asks only the members with a transient failure again, every 4 s.
A node has at most 32 hedges of small reads unanswered, and 4 with one member. One that later replies have overtaken does not count.

### Congestion

On full links a late part is queued, not lost, and a repeated part of an upload costs 7 transfers. So a node estimates its queueing delay, as the larger of:

- the time that its bytes in progress need, once a request waits or 4 are in progress, without those that wait for disks while others arrive;
- the median latency of its last 15 parts, once that has exceeded two round trips and 50 ms for a second.

Above a second of backlog, a read starts with the holders that owe the node the fewest parts.
A node repeats a part only after 3 times that delay, unless the peer has failed or stalled. Members neither fetch nor serve a missing part before 4 times that median, or 8 s.
A relay with such a median waits as long for its remaining targets, which bounds the queues to them.
