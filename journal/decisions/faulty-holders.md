# Which faulty holders can have been one write quorum

## Problem

Seeds 91070204, 91070687 and 92038924 of [the large campaign](seed-campaigns.md) kept a possible-loss alarm with at most 4 faulty members. A dump of every report in their last comparisons showed one cause.
Rule 2 added up the silent, evicted and suspect members of every group that the cell had had. A node is unverified outside its range from each start on, so a member that is in a group for a moment, and is displaced before it has compared, counts as suspect.
In each seed, 2 or 3 such members made up the 5. Rule 1 did not apply either: 3 to 5 members had been in the group throughout with intact disks, but all except 2 had lost their leases for a while.

## Options

| Option | Verdict |
| --- | --- |
| Let "unverified" expire | A cell can stay undecided for longer than any timeout, and the member may really have lost its receipts. Not built. |
| Compare the age of a restart with that of a source's last complete comparison | It adds clocks to the safety argument, lets one liar dismiss every suspect, and misses a restart after that comparison. Not built. |
| Keep "complete" across a lapse | Unsafe: newcomers can displace a member that is cut off, save records and be evicted. |
| Count only the faulty members that can have been in one group without 3 intact sources | Chosen. |

A group contains every member that is nearer than one of its own. So if 3 sources have been eligible and intact since a complete comparison, any later group with a farther member contained them, and one of them has each of its records.
The rule needs no new state, and assumes what rule 2 did already: that the holders of an unknown record are named. Cells merge when members depart, so it is evaluated for each part of a cell, and a report names the part that its source has completed.

With at most 4 faulty or new members since a convergence, 3 of each old group are such sources, and every successor is behind them. So the rule now has the boundary that the simulator's check always had.

The model wrote records only in the first group, and so could not have shown an error here. A second enumeration cuts off any subset of the group, lets newcomers join at any of the first 7 ranks,
writes to all 21 quorums of that group, and then evicts the newcomers and evicts or rolls back the rest: 2 times 16,384 cases. It fails if 2 sources suffice, or if the distances are reversed.
`TestDisplacedSuccessorRaisesNoLossAlarm` fails on 4 of 4 seeds without the rule.

## Four restarts and one destroyed member

That alarm stays, because no safe rule can clear it. Take a group A to G, in which A is gone and B to E have restarted.

1. In the first run nothing was written, and B to E lost power. "Not found" is right.
2. In the second, A was the entry node of a write that A to E acknowledged, and whose messages to F and G were lost. B to E were restored to snapshots from just before it, and A is only switched off. "Not found" is wrong.

Every reachable disk and every later message is the same in both. `TestRestartsAreIndistinguishableFromRollbacks` runs the two in the model, and compares the reports.
To tell them apart, a sixth node would have to know of each write before its acknowledgement. That would move the boundary to 5 restarts, and a power loss of the whole network restarts that node too.
So `TestFinishedDiskReplacementsLeaveNoLossAlarm` cannot return to its first form, which required a 404 in run 1.

## Why seeds need a revocation

For the first 159 such seeds from 93,000,000 on, with one ring and the new rule, I listed the faulty holders of each undecided cell, and took from the simulator what had happened to each. A seed is in the first class that gives 5 in any cell.

| Faulty holders | Seeds | Can a rule clear it? |
| --- | --- | --- |
| Destroyed and restarted members | 133 (84%) | No, as above. |
| Also members that have left | 19 (12%) | Not with what a departure says. In 16, every member of the network was replaced within one round. |
| Also members that were evicted and returned, without a restart | 7 (4%) | Not safely. |

**Leavers.** I guessed that they depart before their successors have compared. A minimum of 1.5 s in `leaving` changed nothing: 59 of 200 seeds with both faults forced needed a revocation, with and without it, so it was dropped.
In the seed that I traced, the cell was undecided before the first departure. Concurrent leaves had put unverified founders into every group, and newcomers had displaced all intact ones.
A leaver could sign that it has lost nothing, but it can say so only for the ranges that it has verified, which would have to stay in every tombstone.

**Returners** have intact disks, but their suspicion also stands for successors that nobody names. Let a whole group be evicted behind a partition, and its successors be evicted by members that have not heard of that.
The next members may then learn only that the old group is joining. If it were trusted, rule 2 would complete without the successors' records; as it is, rule 3 finds their tombstones. That is by reasoning, and was not scripted.

The new rule therefore hardly changes the rate: 461 of 19,600 seeds (2.35%), against 2.34% of 100,800 before. The ceiling stays.
