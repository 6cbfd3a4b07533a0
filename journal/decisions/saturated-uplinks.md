# Large records when every uplink is full

## Problem

Scattered uploads had been measured with one busy entry node. With a burst through every gateway, they saved under half of what edc7aa7's fan-out did, on full links.

`TestSaturatedUplinksCarryFewDuplicates` counts the bytes in the simulator: uplinks of 500 kB/s, records of 200 kB, and 192 uploads on 8 nodes or 600 reads on 12, all at once.
At a round trip of 2 ms, 45 uploads succeeded and 53 timed out. The 45 needed 55 MB. The nodes queued 421 MB of parts, 120 MB of gathered parts and 15 MB of repair, and no whole record.

1. Fixed timers took a queued part for a lost one. A relay replies only after its own queue, so after a second its parts went to another relay, which sent each 6 more times.
2. Members gathered parts that were still in a relay's queue.
3. Admission always allowed 2 MiB per entry node. That is 14 MiB with the relayed copies, or 29 s of such a link.
4. At a short round trip the record was a single part, which showed no progress for seconds.
5. A relay waited for 4 targets, so nothing bounded its queues to the other 2.

## Changes

Copies sent per successful request, and in brackets the timeouts, with seed 1. An upload needs 6.1 copies and a read 1. Each row includes those above it; changes within a row were not measured separately.

| Change | Uploads, 2 ms | Uploads, 80 ms | Reads, 2 ms | Reads, 80 ms |
| --- | --- | --- | --- | --- |
| Before (64c61d1) | 61.8 (53) | 12.1 (28) | not measured | not measured |
| Timers and gathering follow the median part latency; smaller admission windows; upload parts sized by the rate | 7.1 (0) | 8.2 (0) | 2.24 (35) | 1.28 (13) |
| Timers also follow the backlog; hedges at 3 times the delay instead of 2; read parts sized by the rate | 6.14 (0) | 6.14 (0) | 1.01 (0) | 1.00 (0) |

I expected the median to be enough. But a trace showed that most repetitions came while it reported no queue: a burst has no samples yet, and its first replies are the fastest.
The bytes in progress divided by the rate are known at once. The median remains for relays and members, which may have no request of their own.
The median refusal of an upload now comes after 2.3 s instead of 5.8 to 7.3 s.

The simulator has one queue per node, which hides cause 5. Real nodes have one per connection. The next table has 8 of them on loopback with `peers.upload_limit`,
and 32 clients per gateway that upload 200 kB for 50 s. It gives the saved uploads and, in brackets, the 503 responses, for each run on a shared, busy host.

| Build | 2.5 MB/s | 500 kB/s |
| --- | --- | --- |
| Roofline for 7 copies | 816 | 163 |
| edc7aa7 | 800 (0), 795 (0), 806 (0) | 106 (226), 113 (216) |
| Before | 291 (25) | 23 (181) |
| The changes above | 706 (0) | 146 (0) |
| **A congested relay also waits for all targets** | 747 (0), 744 (0) | 141 (0) |

At 2.5 MB/s that is 6% below edc7aa7. That build handed 1,290 MB to links that carried 1,000, so it ran ahead of its last copies; this one handed them 976 MB.

Quick refusals then exhausted the 5 retries of `fenwick put`, which stopped after 23 records on all 8 gateways together at 500 kB/s. The client no longer counts a 429 that follows a recent success.
It now saves 80 in 30 s, and edc7aa7 77.

## Cost on idle links

`fenwick bench requests --records 2500 --seed 1 --tuning replication.cache_bytes=-1` on a virtual machine with 8 cores, for 75 s at 100 Mbit/s and 60 s at 20. One run each; no request failed.
The figures in brackets are from [the earlier runs](large-records.md) of 90 s. At 20 Mbit/s, the build before this change gave 1,175 ms and 3.66 s with the same command and machine.

| Uplink | Read p99 | Upload p99 | Peer bytes per byte read | Entry bytes per byte uploaded |
| --- | --- | --- | --- | --- |
| 100 Mbit/s | 731 ms (667) | 1.23 s (1.08) | 1.11 | 1.11 |
| 20 Mbit/s | 1,038 ms (1,179) | 3.13 s (2.66) | 1.12 | 1.08 |

## Rejected

- Fixed timers of 9 s doubled the saved uploads, from 166 to 352 in 30 s. But on idle links they would make every request wait that long for a slow peer.
- No repetition at all while requests wait was not built. A peer with a hung disk answers pings, so it would cause the backlog that protects it.

## Limits

- A node always admits one upload. If every node starts one of 4 MiB at 500 kB/s, the copies need 51 s, and a request has 25.
- Under sustained overload, a few requests are refused only after up to 19 s, when the rate estimate falls. The median refusal took at most 0.3 s.
