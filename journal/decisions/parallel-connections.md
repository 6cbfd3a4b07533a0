# Parallel connections for reads and uploads

## Problem

On capped machines, read p99 was about 950 ms and upload p99 1.2 to 1.8 s. The emulation showed 250 ms less, because its clients bypassed the links.
Their packets now share the gateway's rate and buffer. 40 emulated machines then gave 845 and 1,294 ms.

A temporary build logged the phases of each request of that run: `bench requests --nodes 40 --node-size 100MB --baseline 40s --seed 1`.
The table has the means in ms for records of 1.2 to 2.5 MB, which decide the p99. The second column is one run with 30 machines. Both shared a busy host.

| Phase | Before | With parallel connections (778652f) | Roofline for 2 MB |
| --- | --- | --- | --- |
| Read: the size | 83 | 81 | 80 |
| Read: the parts (of which the slowest disk read) | 417 (26) | 279 (32) | 170 |
| Read: to the client | 193 | 187 | 170 |
| Upload: from the client | 193 | 192 | 170 |
| Upload: the parts | 792 | 505 | 330 |
| Upload: receipts (of which the slowest store) | 179 (87) | 151 (70) | 80 and an fsync |
| **p99 of reads; up to 64 KiB; uploads** | 845; 366; 1,294 | 637; 321; 973 | |

The read rows include reads that needed no transfer. Disks and fsyncs do not matter; TCP's windows do.
Linux restarts a connection with 10 segments after a pause, and after a loss its window grows by less than a segment per round trip.
Seven connections therefore start with 100 kB, on a link that holds 1 MB.

## Options

| Option | Verdict |
| --- | --- |
| Send to the client while parts arrive | Not built. It would save 170 ms, but the first release promises that the hash is verified before the first byte, and a pipe acts on bytes before it sees an error. |
| Forward an upload while it arrives | Not built. It would save 170 ms, only for `PUT`, and a slow client would hold memory on 7 nodes. |
| Another congestion control per socket | Not built. Without privileges Linux allows its default and Reno. The restart and the initial window need root. |
| UDP with one window per node | Not built. It needs its own NAT traversal, encryption and congestion control. |
| Connections dialed for one read | The [earlier design](read-connections.md). They were ready when the read was nearly over. |
| Ask for receipts while the parts travel | Not built. It would save 1.5 round trips, with a second path to a receipt. |
| **Connections that both ends share and keep, and parts of one initial window** | Chosen |

Parts of 13 KiB and the connections were not measured separately. A record of 26 to 64 KiB now takes two round trips instead of three or four.
[The join wave](hand-off-yield.md) then added pacing and the replacement of slowed connections.

On 10 capped machines at rest (7765d7c, one run of 35 s), p99 is 536 ms for reads, 329 up to 64 KiB and 1,271 for uploads, which is the second slowest of 140.
A read takes 1.06 peer bytes per byte, and an upload 1.05 from its entry node.
The same build gave 729, 423 and 1,334 ms on 30 emulated machines, whose host was then so overloaded that a client's bytes took 1.5 times as long.

## Costs and limits

- A connection holds about 45 kB, so a busy node among 80 needs about 20 MB more. An idle node closes those it has dialed, and nodes on one machine or LAN open none.
- **The gain needs reuse.** Among 40,000 nodes an entry node has no connection to a group at all, and pays handshakes that no benchmark on home links includes.
  Above 200 members they [gained nothing](read-tail.md), and are not used.
- The store reads 256 KiB for any part, which became 20 times the bytes sent. Holders now keep a block for a second.
- With 20 Mbit/s uplinks a client's 2.1 MB alone take 875 ms, so no design meets 1 s there. One run alternated the designs every 6 s, on an overloaded host, before pacing.
  Read p99 was 2,431 ms without and 2,516 with parallel connections, and upload p99 4,775 and 5,684. The median read of 64 to 500 kB fell from 709 to 483 ms. No request failed.

## Reads on full uplinks

`TestSaturatedUplinksCarryFewDuplicates` had reads time out in 6 of 16 seeds at a short round trip. The late ones all waited for a few holders, whose pings were as quick as the others'.

| Change | Seeds with timeouts | Copies per read |
| --- | --- | --- |
| Admit 4 MiB instead of 6 | 5 | |
| Ask another holder after two thirds of the remaining time | 0 | Up to 1.15 |
| **Start with the holders that owe the fewest parts** | 0 | 1.00 |

Seed 15 still ends with 476 successes, where the test expects 480. Its other reads are refused in time.
