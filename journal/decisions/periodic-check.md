# Finding lost hints without asking every neighbour

## Problem

Every 2 departure timeouts, a node compared each of its cells with the whole group. That finds only writes whose repair hint was lost.
With 32 rings it is 1,344 queries to 370 neighbours, every 40 s at `hour` = 2m. 300 empty, idle nodes each used 1.5% of a core and sent 10.9 kB/s. The target is 0.5%.

## Options

| Option | Queries per node and period: idle / every cell changed | Result |
| --- | --- | --- |
| Every cell with its group | 1,344 / 1,344 | The starting point |
| Ask each neighbour for its store version first, as with one ring ([idle-events.md](idle-events.md)) | 370 / 1,714 | Not built: the cost is in the number of requests, not in their size |
| Skip a cell that is unchanged since the whole group agreed; a holder hints the members that differ | 0 / 1,344 | Built first. Under the benchmark's uploads about half of the cells change in each period, so it saves little under load. It also failed `TestPeriodicComparisonFindsARecordThatOneMemberHolds`, which drops every hint. |
| **Ask only the next member of a cycle, about changed cells** | **0 / 224** | Chosen |

## Why one member is enough

The roles are reversed: a member that missed a write cannot know that its cell has changed, but each holder does. If some members have a record and others lack it,
a cycle through the group has a holder that is followed by one without it. That holder's cell has changed since the two last agreed, so it asks.
It then tells the whole group to compare, because passing the record along the cycle would take one period per member. The request is a flag in a summary query, so the replier
ignores it unless it is complete in the same group. A hint for a whole cell would have ended a deferral.

A member that is silent or incomplete is skipped, and the cell is asked about again in the next period. Treating silence as a difference would cost 49 queries for 1 cell in 15 while 5% of the nodes are paused.

After a pause a node checks every cell. It first waits for a second, or each write that is still in its socket buffers would look like a difference.

## Cost

A dishonest member can break the cycle: it has the record, and does not ask its follower. If the hint was lost too, that follower lacks its copy until its cell next changes.
The write was acknowledged by 5 others. Each node has [since asked 2 members](../bugs/k76-outsiders-and-limits.md).

## Result

Idle traffic fell from 10.9 kB/s per node among 300 to 1.6 kB/s among 1,000, one run each. [many-neighbors.md](many-neighbors.md) has the CPU time, which was measured only together with other changes.
