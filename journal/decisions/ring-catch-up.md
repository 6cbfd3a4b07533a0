# Starting a whole network on many rings

## Problem

`devnet up --nodes 400 --rings 32 --hour 2m` on 8 cores had not finished after 3 minutes. With one ring it took 22 s.
The `churn` benchmark starts 31 nodes per core, so the runs below use 250 nodes on 8 cores, and 100 for comparison.

**Wrong guess: handshakes.** 80,000 pairs at 2.7 ms each looked like enough to exceed the dial timeout, and the plan was a limit on concurrent dials.
A profile of 150 starting nodes had no handshake function among its first 75 entries. It showed comparisons: each node sent 3,700 summary requests.

A first start has no complete member, so every cell needs an answer from all of about 15 nearby members. While any of them is not up, the cell is retried, 224 cells per node.
The retries use the CPU that the late nodes need to start. Heartbeats are then late, leases lapse, and each lapse restarts that node's catch-up.

## Options

One run each. "Leases" counts acquisitions; anything above the node count is a lapse.

| Option | 100 nodes: time, requests per node | 250 nodes: time, leases |
| --- | --- | --- |
| All cells at once | 20.0 s, 3,692 | Not run |
| Queries wait longer for a batch while many requests are in flight | 16.6 s, 2,511 | Unfinished after 90 s, 1,185 |
| A window of 2 rings, one more for each ring that finishes within 1 s | 8.8 s, 1,321 | 45.7 s, 252 |
| That window and the longer wait | 6.2 s, 1,029 | 52.3 s, 277 |
| 2 rings until any cell finds 3 complete members within 500 ms, then all | 9.9 s, 1,741 | Unfinished after 120 s, 812 |
| **2 rings; all at once, one time, if one of the first 2 finds such a group** | **8.1 s, 1,169** | **51.9 s, 265** |

The longer wait gained nothing certain beside a window, and was dropped.

The growing window failed `TestCatchUpOnManyRingsTakesFewRoundTrips`: a node that restarts alone, which is the common case, paid for several rounds.
Opening all rings after the first finished ring still took 17 round trips. Opening them after the first *answers* costs one round trip.
But at a whole-network start some group becomes complete early, and then every neighbour of it opened all its rings: the collapse was back.

What tells the two cases apart is whether the first rings already find a running group. A node that restarts alone now catches up in 4 round trips, against 3 at best without a window.
With 1 or 2 rings the window never withholds anything.

## Cost

While a node catches up, a ring whose members are silent holds one of the two slots for 4 s. If the first two rings are both blocked, the others follow two at a time.
