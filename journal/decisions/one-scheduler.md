# One scheduler for background work

## Problem

On 400 cores, none of 10,000 empty nodes was synchronized after 330 s, and running members were evicted. Six limiters with four signals admitted the background work, and none of them held.

## Method

An empty devnet on 32 rings starts at once, pinned to few cores, with `hour` = 5m and `GOMAXPROCS=1`. A run ends when each of 20 sampled nodes has been synchronized.
A build with extra counters gives the figures for each node. Every row is one run on a shared machine, and runs of one build differed by up to 30%.

**Wrong set-up:** on ext4 with a journal, starved processes held the journal, and `fsync` took over 20 s. 110 of 150 nodes then reported a failed disk, and stopped answering queries. All runs below have no journal. A crowded machine may meet that stall too; it is not fixed.

## Where the time goes

Before any change:

| Nodes; cores | 130; 1 | 260; 1 | 500; 2 |
| --- | --- | --- | --- |
| Core-seconds for each node | 0.31 | 0.86 | 1.04 |
| Handshakes; connections closed again | 133; 4 | 287; 45 | 421; 82 |
| Dials that timed out | Under 3 | 19 | 16 |
| Pings; failed | 44; 16 | 258; 136 | 291; 153 |
| Health probes; failed | 167; 10 | 349; 89 | 367; 114 |
| Heartbeats; failed | 139; 38 | 343; 44 | 467; 111 |
| Queries; lost | 1,573; 28 | 2,717; 323 | 2,938; 279 |
| Comparisons of 224 cells; failed | 243; 4 | 328; 31 | 363; 82 |

| Share of the processor time, 500 nodes | After 60 s | After 200 s |
| --- | --- | --- |
| Handshakes | 27% | 11% |
| Reading and writing sockets | 11% | 16% |
| The collector | 12% | 16% |
| Passes over the checkpoints | 6% | 7% |
| Health probes, both ends | 4% | 4% |
| Comparisons, their requests and their answers | 8% | 18% |

The processors never idle, and the useful work is the last row. The cycle was:

1. The window of requests had a floor of one for each 1.25 s of a lease, whatever the replies. The requests of 260 nodes made a queue in which **a reply took 6 s and a handshake 5**.
2. The congestion showed 0.6 s of that, because the first reply of each peer counts as its idle round trip.
3. Pings and probes have timeouts of 2 and 4 s. Their peers counted as stalled or down, which abandoned requests and started searches.
4. Abandoned requests freed their slots. A comparison's slot expired after 4 s, and the comparison itself after 20 s in the node's own queue. Its queries were still sent, and then repeated.

No run here evicted a member or closed and dialed connections in a cycle, so **the collapse of 10,000 nodes is only partly reproduced**. Its 2,100 handshakes need a further cause.
My guess is that comparisons asked every nearby member, whose connections the idle limit closed between the attempts. Here under 15 comparisons of a node did.

## Decision

`qos.Scheduler` has a policy for each `WorkClass` (`classes.go`) and one load: the longest of the congestion, the delay of slow syncs and the scheduling delay.
It replaces the yield policies, the retry budget, the pools of transfer slots, and the windows of comparisons and of requests. Those moves kept their sizes, and were not timed singly. The simulator's overload tests pass unchanged.

260 nodes on one core. Each row includes those above it. Other work loaded the machine from the row marked \* on.

| Change | Core-seconds | Failed pings; probes | Lost queries | Longest mean reply, s |
| --- | --- | --- | --- | --- |
| None | 223 | 136; 89 | 323 | |
| Timeouts follow the scheduling delay | Stopped at 121, **no gain** | 93; 67 by then | 209 by then | |
| Comparisons outwait and cancel their queued queries; probes are spaced; checkpoints skip incomplete rings | 161 | 60; 20 | 133 | |
| The five limiters move | 179 | 69; 14 | 206 | 6.0 |
| The scheduling delay narrows the window of requests | 195, **no gain** | 83; 14 | 207 | 4.7 |
| A scarcity outlasts slow samples; background calls wait longer for a ping | 135 | 50; 12 | 13 | 2.8 |
| \* The limits fall in proportion to the delay | 168 | 38; 8 | 49 | |
| \* Fewer comparisons for longer; late replies halve the window | 180 | 17; 8 | 12 | About 1.2 |
| \* Each member starts at its own ring | **194** | 35; 15 | 24 | |
| \* None, beside the previous row | **288** | 198; 113 | 445 | |

The last change cut the connections that were closed again from 18 to 10, against 49 without any. The three changes of the third row were not separated.
A node still needs about twice the time that it needs among 130. Heartbeats, the collector and status requests go on for as long as the start takes, and a node here has 0.4% of a core.

On the loaded machine, 200 nodes with `hour` = 1h took 117 core-seconds with all changes. Before them, 200 with `hour` = 3m took 112 on a quieter one, so no gain is shown at that size.
When 24 of 160 nodes with `hour` = 1m on 2 cores were evicted and returned, all voted after 81 s, and no other lease lapsed (one run, without a control). Read latency during repairs was not measured.

## What failed

- **The scheduling delay alone as the limit of requests.** A kernel runs a process that has waited first, so the delay is short whenever the window has been narrow. The window then opened to 20 to 38 slots. Late replies now halve it, and only prompt ones raise it.
- **Deleting the window of rings.** Three builds took over 157, 192 and 211 core-seconds without it, and had 11 to 49 failed dials, against 135 and 168 and under 3 with it. I did not find why. It **remains a limiter of its own**, with the round trip as its signal. The commit "Delete the window of rings" has the other design.

## Peers and probes

| Change | Before | After |
| --- | --- | --- |
| A start dials 6 members on each side of each ring instead of 7: handshakes in `bench members --members 4000` | 454 | 402 |
| An idle node keeps 32 other connections instead of 48: its sockets there | 419 | 403 |
| Follow-ups replace routine probes: probes a second with 5% of 1,000 stalled, in the tracker's test | 1.43 | 0.90 |
| The same: seeds of 200 in which the failure of a third takes over a minute to show | 2 | 3 |

A newcomer still makes 513 handshakes. A node that serves clients still keeps `peers.max_connections` others. The idle limit now spares the connections of the last minute's comparisons, which only a test shows.
With few routine probes, a single group with 3 members down takes longer to show while others are stalled: [up to twice as long](#an-independent-test).

## An absent vote in a simulator script

`TestFirstRoundJoinsBesideAnEmptiedGroupHideNoRecord` got an absent vote for a saved record on 1 of 160 seeds with these changes (151), and on 1 of 32 without the window of rings. It also does without these changes, on seeds 269 and 287 of up to 499.
The script is that of `TestKnownBugOutdatedTablesHideAnEvictedHolder`, with 3 joins that are meant to mark the restored tables as outdated. My reading, which I have not verified: a node does not miss an activation that arrives once its table is current, and such a seed then meets that known bug.
No rule changed here, and a canceled query is one whose answer the comparison had ignored.

## An independent test

A model that wrote none of the code read it against 216cdb68, and ran it for 10 minutes on a machine with a load average of 100 to 350.

| Question | Answer, from reading |
| --- | --- |
| Can a longer timeout lengthen a lease? | No. A lease ends one `LeaseDuration` after `Round.SentAt`. The longer timeout applies only without a lease, up to half of one. |
| Can it weaken an eviction? | No. The scheduling delay enters no rule of a vote or a grant. |
| Can a canceled query be evidence? | No. It delivers no result, and its member stays in `asked` without being a source, which only prevents a complete verdict. |
| Can a slot leak? | I found no such path. Every sent request has a timeout, and a second release does nothing. |
| Can a class starve for good? | Classes share no slots, and each yield is bounded. Within a class, a low rank can starve a high one, as at 216cdb68. |

**Fixed: a canceled request counted as a prompt reply.** Its slot was released at once, so 30 of them reopened a window that late replies had narrowed to 2 (`TestUnsentRequestsDoNotRaiseTheLimit`).
The starts above were measured with that fault, and were not repeated without it.

**Open: paused peers hold the few slots of a scarce processor.** The scheduling delay both narrows the window and delays the ping that shows a stall, and the two multiply.
The real client and scheduler, in simulated time with a fixed scheduling delay, sent one request to each of 240 peers at a round trip of 80 ms, with a lease of 50 s:

| Scheduling delay, ms | 0 | 20 | 100 | 250 | 1,000 |
| --- | --- | --- | --- | --- | --- |
| A paused peer holds its slot for, s | 0.8 | 2.9 | 7.1 | 20 | 20 |
| All requests end with 1 paused peer, s | 0.8 | 3.3 | 7.3 | 18 | 21 |
| With 12, which is 5%, s | 0.9 | 3.7 | **25** | **121** | **130** |

At 216cdb68 neither depended on that delay. `TestKnownBugPausedPeersHoldTheSlotsOfQueries` shows it.
A request could stop counting once a later one has been answered, as in `flow.Link.dropOvertaken`. That is untried: slots that were freed early were a part of the cycle above, so it needs the starts measured again.

**One group with 3 members down** shows later while others are stalled. These are the seconds until one node's tracker counts all 3 as down, over 40 seeds on 32 rings, with new stalls every 15 s and no hints from other requests.
Without stalls nothing has changed. Scarce processors also space the rounds by up to 6 times, which is not included.

| Members, 5% stalled | Median; longest at 216cdb68 | Now | Without follow-ups, as in an overload: 216cdb68 | Now |
| --- | --- | --- | --- | --- |
| 200 | 65; 170 | 85; 270 | 125; 180 | 80; 230 |
| 4,000 | 85; 285 | 155; 535 | 165; 355 | 185; 470 |

| On real processes, one run each | Result |
| --- | --- |
| 210 nodes on 32 rings and one shared core, `hour` = 3m, 5% paused. 21 were killed at 20 s and started at 110 s. | All 21 were evicted, and no running member. At 240 s, 90 were unsynchronized and all 21 still joining. On 3 cores, all 1,533 records were then read back, had exactly 7 copies, and all 1,086 deletions verified. The driver judged no request, because an entry node was among the 21. |
| 12 nodes of 216cdb68 and 12 new ones on one ring, `hour` = 1m. All shared a core with 40 busy loops, and one of each was killed. | Both were evicted after 38 s, and no node showed fewer than 22 active members meanwhile. The repair took 26 s more. All 600 records were read back, and the prune logs were valid. |

Not tried: the limits of connections, other than by reading, and a control of the run of 210 nodes with 216cdb68.
