# Taking hundreds of cells over at once

## Problem

A join ran two pieces at a time, each for several round trips, and held large ones back until their surplus was pruned. With 32 rings a node has 448 pieces.
Its reach could have only 16 ranges, so it published almost nothing until the end.

## Results

`bench return` on emulated home hardware, on one 8-core machine. One run each.

| Network | Build | Time to reclaim | First step after "node started" |
| --- | --- | --- | --- |
| 24 × 400 MB, 32 rings | Old join, old pruner | 55.4 s (void on read latency) | Over 7 s |
| The same | New join, old pruner | 11.5 s | Not logged |
| 24 × 300 MB, 32 rings | 8549a35 | 6.2 s (void: read p99 3.5 s, and 1.1 s before the return) | 0.69 s; 96% of the bytes by 0.79 s |
| 20 × 400 MB, one ring | Just before 1b2016d | 5.2 s | 0.51 s |

The void run of 6.2 s releases nearly every cell at once, in audits of 0.6 MB. That may be the cause of its slow reads; it was not isolated.

In the simulator, at 80 ms and without handshakes, the displaced member knows of a complete return after 450 ms. The round trips are: learn of the eviction, lease, measure, compare, ping the panel, and half of one to announce.
A node that first exchanges tables, as it used to, takes 609 ms. It now dials its neighbours while its store opens; that gain was not measured by itself.

## Order

Pieces start in order of the bytes to fetch per byte of surplus, so complete pieces are released first. Ranking stops at 16 lacking records: beyond that the costs are alike, and a random order would only fragment the reach.

## Taking a cell over before its copy

| Option | Verdict |
| --- | --- |
| Never | A node that was away for 12 hours needs 44 minutes of its link, and its surplus waits. |
| At once, voting | A returner must catch up before it votes. |
| At once, not voting | The group has 6 voters, and the missed records 6 copies, in every return. |
| After a lease duration, not voting, if the other 6 are complete and the archive defers repairs | Chosen. Short returns pay nothing. Tested in the simulator; its gain was not measured on processes. |

## What went wrong in a wave

`bench reclaim`, 16 newcomers, seed 5, nobody paused, on a busy 32-core machine. CPU seconds are more reliable than the times.

| Rings, records | Change | Moved, MB | CPU, s | Time, s |
| --- | --- | --- | --- | --- |
| 1, 100,000 | Old join | 1,098 | 28 | 1.6 |
| | All pieces at once | 1,259 | 34 | 2.4 |
| | The node's own positions first, for up to 1 s | 1,098 | 31 | 2.2 |
| | Steps of at least 64 MiB, not 16 | 1,153 | 27 | 1.5 |
| 32, 100,000 | All pieces at once | 1,124 | 163 | 6.4 |
| | Own positions first (4 runs) | 1,062 | 132 to 145 | 5.0 to 6.5 |
| | 64 MiB (2 runs) | 1,062 | 81, 82 | 3.7, 3.9 |
| 32, 300,000 | The same | 3,134 | 165 | 6.4 |
| | A copy steps at most every 4 s | 3,134 | 122 | 5.3 |

A wave on 32 rings still makes about 4,100 audits, against 200 on one.

Two faults of the first version were found by tests. Joiners that wait for each other's reach stalled on its rounded ends, so the last step is exact.
And one silent member kept a poll open, which held back every step; a mutation that survived showed that.

## A return that is bound by its link

A node of 8 GB misses 85 MB, which take 7.6 s of its link. `bench return --nodes 32 --node-size 130MB --missed-percent 65 --seed 1` has that much on one machine.
The build had its steps scaled down to those of 8 GB, and further log lines. Seconds after "node started", in one run:

| Lease | First step | Link full | Last piece | Active | Last deletion |
| --- | --- | --- | --- | --- | --- |
| 0.38 | 0.66 | About 1.1 | 9.38 | 9.53 | 9.88 |

From the start of the process it took 10.2 s, and 10.4 s before [the store's own readahead](readahead.md), which cells of this size do not show. With a paused and a slow peer that earlier build took 12.2 s, and was void by its read latency.
Its last deletions, 4 s later, were the slow node's own surplus, which the clock leaves out. That is probably also why the last deletion on 80 machines came at 25 s.
The later build took 10.0 s with those peers, in one valid run. Its disks had a fortieth of the work of 8 GB, so that says little about the full-size run.

| Tried and dropped | Result |
| --- | --- |
| Growing the download window by 25% per round trip until the first queueing delay | The link filled sooner, but the run took 10.35 s against 10.16, and one uplink's queue exceeded its bound in a test. |
| Steps of a quarter of the size once every piece has started | 62 steps instead of 32 in the plan's test, for about 0.2 s by arithmetic. |
| 64 emulated nodes | Two such runs at once overloaded the machine, and have no result. |
