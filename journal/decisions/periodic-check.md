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

A sampled comparison used to end the check of its cell if a majority agreed. In 1 of 10,000 seeds, the member that lacked a record had compared before its write and all others after it, so it kept 6 copies.
A member that stays in the group now skips the check only if its keys are those of an earlier agreement. Requiring that of entrants too raised an eviction's summary requests from 461 to 1,072. Skipping unless an agreement had changed missed that seed.

## Result

Idle traffic fell from 10.9 kB/s per node among 300 to 1.6 kB/s among 1,000, one run each. [many-neighbors.md](many-neighbors.md) has the CPU time, which was measured only together with other changes.

## Schedule of heartbeats and comparisons at 7316e22

### Membership

- A round of heartbeats goes to 6 of the panel in rotation, and to the silent members. If one of the 6 refuses or is late, it is repeated with all 16.
- A node acts at once on a change within 21 active members of itself, and on others within 8 s at 40,000 members.
- Once per lease, a node saves its table. It also offers it to 4 evicted members and to its silent bootstrap peers, and sends 4 revoked members their revocations. So one known address ends a partition.
- A step of a join is 1/32 of the range up to 5,000 members, 1/4 at 40,000, and at most 32 GiB. The pieces of which the node lacks least come first.

| Occasion | Comparison |
| --- | --- |
| A start | After up to 5 rounds of heartbeats, if those can confirm a clean start. While a whole network starts, 2 rings at a time. |
| A change of the group | Within 2 s, and once per lease while a former holder remains. It first asks a **sample** of 4 complete members that are no entrants, chosen so that cells share requests. |
| A missed write | When the entry node reports it |
| The periodic check | Each changed cell, or every cell after a pause, with the next 2 complete members on the ring. A node that finds a difference compares with the group, and tells those that differ. |
| An undecided cell | With a backoff of up to 20 minutes, which any change of an awaited member ends |
| A damaged record | Found by a read, a proof or the scrub (at most 4 MiB per 5 s), and replaced with a backoff of up to a lease |
