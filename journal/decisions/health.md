# One health verdict, and the status of the whole archive

**Problem.** With production timers and 9 of 20 nodes switched off, every write failed for 24 minutes while the survivors showed "active, voting". The status rested on the lease (5 minutes)
and the member table (10 minutes, or never once too many are lost). Both are slow on purpose, so health needs its own evidence.

## Which neighbours to probe

| Option | Requests per second at 450 neighbours | Result |
| --- | --- | --- |
| Use heartbeats | 0 | The panel is 16 unrelated members. It shows isolation, but nothing about the node's own groups. |
| Use failed writes | 0 | Says nothing in a quiet network. Kept as a trigger. |
| Probe all every 30 s | 15 | Exact, but 30 times the heartbeats. Not built. |
| Probe 4 every 5 s, then the whole group of any that fails | 0.8 | With 20% of 4,000 members down, 3 to 12 rounds, median 4. 12 is over a minute. |
| The same, and 4 more for each failing neighbour | 0.8 | 3 to 7 rounds. **Chosen.** |

The rounds are from 21 trials of `TestTrackerFindsFailuresAmongHundredsOfNeighbors`, without the trigger. The weak case is exactly 3 members of one group: the first survivor needs 3 to 16 rounds, median 7.

On real processes with production timers, the loss of 9 of 20 showed after 6 to 14 s, a cut-off node after 8 to 16 s, and recovery after 2 to 5 s.
An idle node of 20 uses 1.0 ms of CPU a second with the probes and 0.56 ms without (one run of 40 s, side by side on a loaded machine).

Wrong guess: every node warned of few copies in the first 2 s of a network, because its first probes met members that had not compared their ranges yet.
A shortage without an unreachable member now has to last 15 s.

"Full" is not a percentage of the capacity: a small node refuses uploads at 82.5%. It is the quota's own limit for uploads, or an actual refusal.

The simulator does not start the probes, because no protocol rule reads them.

## Progress

Counters inside the join and the repair would need the total first, which costs a request per cell. Keys are hashes, so bytes are proportional to the key range, and the probes already
carry each neighbour's bytes and range. The estimate was 30 MiB for an expected 28 MiB with 512 records, and its error falls with the square root of the count.
A return first counted only compared ranges, and stayed at 0 throughout in a network with one cell. It now also counts what it has fetched.

## The survey

| Option | Cost at 40,000 members | Result |
| --- | --- | --- |
| Gossip every node's figures | Continuous, whether or not anyone looks | Rejected |
| The gateway asks everyone | 40,000 handshakes at one node | Rejected |
| A sample of 500 | Small | Cannot list the full or unreachable nodes, and misses single cells |
| A tree with a fan-out of 36 | One report per member | **Chosen** |

`go test ./internal/monitor -v -survey.members 40000` gives complete results with at most 138 answered requests from one node and 15 MB to the first; with 45% down, 144 and 9 MB.
That simulation has no bandwidth limit, and a stopped member refuses at once. Silent members cost up to 4 s each time that they are asked.

Each report has the ranges that the member holds, cut to 32 bits, and the first node counts their overlaps. That needs no agreement on the member table. Summing each node's own histogram would have been
smaller, but it rests on sampled probes, and no node reports a key with no live copy.

## Leavers' logs

Storing them as records needs no new message, but records are permanent and have 7 copies, and a pointer would need a place in the member record. So a leaver copies its log to 2 members.
At the target's churn a member stays for about 200 hours, far less than the retention, so keepers pass logs on when they leave. By arithmetic, each then keeps about 12 GB, or 0.6% of its disk.

A copy belongs to its sender, and is only appended to. With one directory per pruner, any member could have appended invalid bytes to another's log.

A first-time auditor has no earlier copy to compare with. The node's own count of deletions exposes a lost or restored log. Exposing a dishonest operator would need peers to remember each log's head, which is not built.

## A false "isolated"

`TestHealthAfterLossOfNineOfTwenty` failed twice, and I first blamed the machine's load. The second log showed a connected node that reported reaching nobody for 5 s.
The rule was a round without an answer, and an early round has only 8 probes, which can all go to stopped nodes. The verdict now needs 20 neighbours, or all, to have failed since the last answer.

## Timers at 38d6836

A full member counts for no key of a cell in which it has no room for a record that may be saved. It finds that out a few seconds after it refuses the write.
In its own status, a node without a lease counts the ranges that it had fetched before.

A node asks 4 of its neighbours every 5 s, and follows up on every group that has a new failure or under 6 copies, unless it is catching up and has over 64 neighbours.
Follow-ups draw on the [retry budget](../../docs/timing.md#congestion), so the times below grow while many neighbours stay down, and under congestion.
Two unanswered probes make a neighbour unreachable. A synchronized neighbour's answer can be 5 s old.
A widespread failure therefore shows within a minute. If just 3 of 450 neighbours fail and no request meets them, the first survivor of their group typically
reports that after 35 s, and the last within 10 minutes. A finished repair can take as long to show as a seventh copy.

A join, return, repair, leave or reclamation shows the bytes done and left, and the rate and time left from the last 5 minutes.
It shows neither while all surplus lacks its proofs, or once it has not advanced for 10 s, and for longer than the time left or than twice its longest recent pause.
The totals of a join and a repair are estimated from what the neighbours store, without deferred repairs. A return counts compared bytes too.
The space freed is counted across restarts, and the age of surplus is not.

The gateway's node asks every member through a tree of relays with a fan-out of 36. At 40,000 members that is three levels, and it receives about 15 MB.
It answers within 28 s, and reuses the result for 1 ms per member.
