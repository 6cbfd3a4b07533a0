# Comparing a changed cell with a sample of its group

## Problem

One join, eviction or return changes 224 cells, but caused about 2,400 comparisons with 18,000 queries: each member that stayed asked all 6 others.
Among 400 real processes an event took 17,000 to 21,000 calls. Waking a peer costs 0.5 ms whatever the message, so the number to lower is that of distinct (asker, peer) pairs, times the rounds.

A member that stays compares in order to forget the former holder and the entrant. It may do that only once it has every saved record.

## Options

| Option | Result |
| --- | --- |
| Ask only the entrant, or be told its result | Rejected. A dishonest entrant would make the 2 members that missed a write forget that it is an entrant. The three then satisfy rule 1 without the record. For an eviction it also adds 2,688 pairs, by calculation, because 448 members are entrants. |
| The entrant relays signed summaries of the others | Not built. It needs as many calls for an eviction, and a new argument about freshness. |
| Leave it to the periodic check | Not built. A former holder counts as faulty until it is resolved, and `TestDisplacedMemberIsNoFifthFaultyHolder` needs that within 2 s. |
| **Ask a sample, chosen so that a node's cells share their peers** | Chosen. |

## Why it is safe

The verdict is the same function as before, and takes an unasked member for silent. So a sample can complete a cell only where a comparison with lost replies could.
Beyond that, the rest of the group is spared only by 4 complete sources that are no entrants (`Survey.HasCompleteSample`), of which the asker may be one.
3 would satisfy rule 1, but 2 members that missed a write and one liar with a receipt would then keep the record from an entrant although its holders are reachable.
`TestCompleteSampleHasEverySavedRecord` checks every subset of a group, with 0 to 6 lying entrants and such a liar.

A sample also replaces the periodic check of its cell: 4 equal members are a majority, and a difference is reported to the whole group.

## Measured

`go test ./internal/testing/sim -run EventCosts -v -sim.event-members 400`: 32 rings, `hour` = 2m, 56 records per node, calls beyond those of an idle network.

| Calls | Join | Eviction | Return |
| --- | --- | --- | --- |
| All, before | 11,429 | 14,650 | 11,128 |
| All, after | 5,065 | 5,353 | 5,635 |
| Summaries | 6,495 to 2,798 | 7,870 to 2,202 | 6,283 to 2,606 |
| Queries in those | 19,795 to 10,614 | 15,222 to 5,872 | 18,542 to 9,452 |
| Gossip | 3,980 to 2,219 | 3,861 to 1,268 | 3,629 to 1,922 |

The runs before counted for 2 departure timeouts, and those after for 3. The subtraction of idle heartbeats is uncertain by about 700 calls.

100 real processes with about 450 records each made 7,352 calls for a join, 5,923 for an eviction and 6,814 for a return, in one run. An earlier profile of the last release had 12,100, 16,900 and 12,500.
That includes other changes, such as fewer heartbeats beside a silent member. A join or return still misses the target of 6,000: its audits take about 2,600 calls. 400 real processes were not measured.

The relays' fan-out now follows the share of the network that the origin reaches itself: 1 random member and the successor among 400, and 4 with both neighbours from 1,536 on, as before.

## Stalled cells

An undecided cell asked about 16 members every 2 to 5 s, for ever. After two lease durations it now waits as long as it has been stalled, up to 2 departure timeouts.
With `hour` = 24s that limit is 8 s, and 19 real nodes still used 1.17 cores. So a cell that awaits only evicted members waits 8 times as long, up to 20 unscaled minutes. They then used 0.29 cores, against 1.08 in the last release and 0.18 without a stall.
A change of the group, of the lease, or of the record or responsiveness of an awaited member ends the wait.

## What failed

- Holding the successors of a **leaver** back by 15 to 30 ms, to share their requests, made 4 of 8 seeds of `TestCopiesOfNewcomersResolveOldEvictionsAfterLeaves` fail. An empty leaver exits after 34 ms, and is then a faulty holder. Only the successors of evicted and revoked members wait.
- Without the report of a difference, a record that one member alone had was not spread after a leave. The first fix skipped that report once a sample had widened, and passed only on 4 of 20 seeds.
- The first version left 900 calls per join to the periodic check, because a cell that had only shrunk counted as changed.

## Side effect

These comparisons no longer share the spacing of 1 s with hints. With that alone, the known issue of 3 empty disks just after 2 evictions showed on 0 of 40 seeds, against about one in six.
Its window is now the delay after a departure, which is up to 2 s from 1,000 members on.

## Stalled cells, again

The backoff applied only to incomplete members, and was checked inside each comparison task. So a member that stayed complete in an undecided cell asked every nearby one once per lease, for ever, and the others started a task per cell every 2 s.
The scheduler now leaves the stalled keys out, also of the periodic check, and sleeps until the first of them is due. Among 20 simulated members on 8 rings, 100 to 200 s after the loss of one member:

| Scheduler steps in 100 s | Before | After |
| --- | --- | --- |
| No stall | 24,326 | 24,326 |
| All others have crashed | 63,485 | 27,818, and up to 58,487 in periods with a retry |
| 4 others have crashed | 61,129, and 5,005 calls | 25,841, and 214 calls |

`TestStalledCellsCostAnIdleNetworkLittle` allows 5/4 of the idle steps.
