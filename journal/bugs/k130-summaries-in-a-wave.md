# K130 and K134: the summaries, steps and waits of a wave of arrivals

**Found by** a model that did not write the code, in the [run on 1,000 nodes](../decisions/full-size-baseline.md). In a later run a returner made 3,100 requests for summaries, and its neighbours 4,000 for it.
After a restart of a third, 220 nodes awaited comparisons for minutes on idle machines.

## Method

Simulated waves on 32 rings, with `hour` = 10m, round trips of 80 ms, 1 ms of each node's processor for each packet, and 3 to 5% of the members paused for 10 to 80 s.
The bounds of a step were scaled so that the nodes behave like ones of 300 MB among 1,000. Each row disables one change, with the same seeds and pauses. Calls are requests for summaries until the last arrival is synchronized, and include the periodic checks.

| Change | Wave | Without it | With it |
| --- | --- | --- | --- |
| A step needs 1 MiB or 30 ms for each member. A join that only waits for a few pieces publishes the others after up to 4 s. | 30 of 300 return | 158 steps; 478,000 calls of any kind; active after 36, 61 and 92 s | 39 steps; 279,000; 16, 54 and 70 s |
| | 10 of 100, 3 seeds | 93,000 to 99,000 calls of any kind | 64,000 to 66,000 |
| A copy that lacks under 1 MiB asks the 4 members nearest to the node, and pieces start in the order of their keys. | 30 of 300 | 75,600 calls by the returners | 55,600 |
| An unconfirmed cell is not compared every 2 s, and its repetition asks a sample. | 30 of 300 | 61,400 | 55,600 |
| It waits for its confirmation for 10 ms for each member, up to 10 s. | 30 of 300, 2 seeds | 58,700; 67,400 | 51,300; 64,600 |
| Answers from outside the group are kept (**undone**). | 40 of 120 restart, 2 seeds | Synchronized after 95, 161 and 164 s; 153, 250 and 252 s | 43, 105 and 107 s; 78, 153 and 154 s |
| An unfinished cell waits half of the time since its awaited members last changed. | The same | 79,700; 180,200 calls | 73,600; 146,400 |
| It waits a quarter of a lease, or until a reply, if none of those responds. | The same, 3 seeds | 70,500; 150,300; 97,900 | 60,100; 114,100; 78,000, and no later |
| A join waits for other joiners at most 16 times as long as it would take to copy their keys, once they stop advancing. | 10 of 100, one paused, 2 seeds | Half are active after 12 s; 12 s | 10 s; 9 s |
| A ring of a catch-up keeps its slot only if the round trip exceeds 1/64 of a lease. | One restart at 700 ms | 20 s | 13 s, and no gain in the waves |
| A pass over the checkpoints skips the rings whose nearby members are unchanged. | 10 of 100, 2 seeds | 6.7; 5.9 CPU-seconds in `listDueCoverage` | 5.0; 4.3 |
| A pass of the repair task examines a former holder only after an event. | The same | 0.8; 0.9 in `collectRequests` | 0.3; 0.3 |

Times are until half, 90% and all had finished. Not measured by itself: a join checks its capacity without the last ninth of its sizes, if those would fit at twice the average.

## Real processes

These runs also have the other changes to membership, pruning and transport, so they show no gain of a single one.

| One run each | Before | After |
| --- | --- | --- |
| 100 of 1,000 return: requests for summaries for each, above idle (with the first 3 rows and the kept answers) | 7,000 | 3,100 |
| 12 of 120 return on 5 cores, 6 paused: requests by the returners | 30,450 | 10,800 |
| The same: seconds until the last is synchronized; CPU-seconds until then | 132; 135 | 92; 66 |

`GOMEMLIMIT=64MiB fenwick bench events --rounds 1 --idle 30s` among 400 on 5 cores then gave 8.0 CPU-seconds and 8,550 calls for a join, 5.3 and 5,560 for an eviction, and 4.4 and 7,740 for a return.
That misses 4 and 4,000. The return had 2,790 gossip messages, 2,320 requests for summaries and 1,670 challenges.

## Why kept answers seemed safe

**This argument is wrong, and they are [undone](kept-answers-hide-a-copy.md).**

Rule 3 needs every nearby member as a source, and with 5% paused about half of the attempts lack one. A comparison has never had a bound on its duration, because its transfers take hours.
A kept answer makes two attempts one such comparison, in which the requests to the other members were delayed:

- It counts as begun before the earliest request whose answer it uses. The ledger ignores it after any interruption or exit since then, and it resolves no later former holder or entrant.
- The group, the lease, the node's own record and that of the member are the same. The node has stored all of that member's records, and has lost none since.
- No answer is kept from a copy, or from before the confirmation of a take-over.
- The group is asked anew. Pruners move records from outside into the group, so this order finds a record that has moved, which the order within one attempt does not guarantee.

The rules of the verdict are unchanged. A copy that asks 4 members ends on the same verdict as before, when it ended with the first 3 sufficient answers of 7.

## What failed

- Publishing a step whenever no piece had finished for 320 ms made 7 returners on one saturated processor publish without end (`TestOverloadEndsAfterAPause`). That delay now grows with the congestion.
- Extending the wait for a confirmation by the measured congestion changed nothing in the simulator.

## Costs and what remains

- Among 1,000 members, the surplus of a join's first gigabyte waits up to 30 s longer for its step. Up to 64 members the size of a step is unchanged.
- A cell that becomes decidable while the members that it awaits stay silent completes up to a quarter of a lease later.
- The neighbours still compare each changed cell once, with about 1,400 calls for an arrival. They must, before they forget a former holder.
- A cell with 5 faulty holders still waits for a paused possible holder, and needs its whole group in one attempt. Those pauses are the remaining tail of a restart.
- [The checkpoint writes of a join](late-members-widen-the-search.md) remain. With fewer of them, the search radius would pass the nearby members and meet evictions that no checkpoint has to cover, or a new activation would stay uncovered for longer.

## Tests

`TestBlockedCellBacksOffUntilASourceIsBack` and `TestSlowRoundTripsDoNotHoldTheRingsOfACatchUp` fail without their changes.
`TestLargeNetworksGetFewSmallSteps` and `TestJoinWaitsBrieflyForASmallRemainder` state the bounds.
