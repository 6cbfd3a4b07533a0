# K77: three unexplained results

Found by a tester, a model that did not write the code, at 42cce5c. Each was repeated on 3 cores of a busy machine. None needed a further change.

**Large reads with neither 200 nor 429.** With the statuses recorded, 3 of 7 runs of 42cce5c had 1 to 22 such reads of 1,000. All were responses that the gateway cut off, over 5 s after the request.
While it refuses reads, it closes a download whose client accepts nothing for 5 s, and a client with 1,000 threads on few cores pauses that long. The client sees a short body, never wrong bytes.
Since [K56](k56-stalled-downloads.md) a client that has started fast may pause for 15 s, and 7 runs had none. The original 93 were not recorded, so they may have had other causes too.

**Writes that fail with at most 2 members down.** Nine minutes of random faults on 36 nodes had 11 of 17,603. In each, 2 members were silent, and a third ran but answered "has no lease or is catching up".

| Writes | The third member | Why |
| --- | --- | --- |
| 10 | Three nodes without a lease until a partition of half of the network had healed, or shortly before | A lease needs a part of the panel, which is spread over the whole network. |
| 1 | Had restarted 14 s earlier, while 10 other nodes were killed | It had a lease, so it was still catching up. |

The checker counts only faults of the members themselves, for 10 s after their end. A receipt in either state would weaken a safety rule, and the client gets 503.

**A node with 780 connections.** Among 64 emulated machines with 80 ms round trips, 5 nodes had 475 to 510 each, and at most 13 with one peer: the main one and [further ones](../../docs/networking.md#further-connections), which both ends dial.
`peers.max_connections` bounds each kind that a node dials, not the sum. So 200 nodes allow 199 main connections, 384 parallel and 256 bulk ones of its own, and those that its peers dial. That explains the count without a leak.
