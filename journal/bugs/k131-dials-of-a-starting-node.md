# K131: the dials of a starting node do not yield

**Found by** a model that did not write the code, in the runs on 1,000 nodes. Read p99 through a restarted node was 2 to 5 s at first, when the 10 nodes of a machine with 2 cores started together.

## Cause

Before it opened its store, a node dialed its panel and all its ring neighbours, 1 ms apart: about 350 members among 1,000. The handshakes took 36% of the processor time of its first 5 s,
and competed with its own start, its lease and its first reads. Gossip offers and the computation of views and checkpoints each took under 3%.

## Fix

`DialNeighbors` dials the panel as before, because the lease needs it. One task dials the others in turn, and [yields](k131-background-work-keeps-the-processor.md) before each.
On an idle machine they are still 1 ms apart, and still overlap the recovery of the store. A read or a comparison dials its own peers, and does not wait for that task.

## Results

15 of 120 nodes crash and restart on one core, with `hour` = 10m and 30 reads a second through them. Three alternating runs on loopback, on a shared machine:

| | Before | After |
| --- | --- | --- |
| Median read that began in the first 2 s, ms | 425, 1,121, 493 | **122, 71, 59** |
| Slowest read, s | 1.4, 2.2, 1.7 | 1.1, 0.9, 0.7 |
| Reads over 1 s | 5, 29, 6 | 1, 0, 0 |
| Last node has its lease, s | 2.5, 3.1, 2.4 | 2.0, 1.8, 1.9 |
| Last node is synchronized, s | 3.5, 4.2, 3.5 | 4.9, 4.8, 3.9 |
| Their processor time, s | 3.0, 3.6, 3.0 | 3.9, 4.3, 3.5 |

**The cost** is a catch-up that ends about 0.8 s later on the saturated core, with about a quarter more requests for summaries and processor time. It was not measured on 1,000 nodes.

Dialing only the panel gave about the same reads (slowest 1.4, 1.0 and 0.7 s). It was dropped because every catch-up would then wait for its handshakes, also on an idle machine.

## What remains

A return after an eviction gains little. When 20 of 140 returned on one core of a heavily loaded machine, one run each, reads through them in the first 4 s had a median of 1.6 s before and 1.4 s after,
and took up to 4.0 and 3.2 s. The network settled after 34 and 39 s. That case was not profiled. Returners also announce themselves by gossip offers, which do not yield.

## Test

`TestOnlyDialsOutsideThePanelYieldAScarceProcessor` fails without the fix.
