# Fewer calls under churn

## Problem

The [full runs](full-length-churn.md#results) of `bench churn` needed 20.2 and 20.8 cores, against a target of 20. A node made 27 calls a second, at about 0.45 ms each, so one call per node and second is 0.45 cores.
A profile of 400 nodes was as flat as before: no function of this project took over 3%.

## Changes

| Change | Why | Expected calls saved per node and second |
| --- | --- | --- |
| A partial round of heartbeats that misses 1 or 2 members is repeated without them, before any full round | With 5% paused, some member of a panel has just stalled in a third of the rounds. A node that is cut off misses more, and goes on as before. | 0.7 |
| The relay of distant records rests for its longest delay after each message | Nearly every record had offers of its own. Such a record now spreads about half a second later per hop. Its neighbours still get it from its origin. | 1.0 |
| Tables are exchanged at most every 5 ms per member, not 3 | Some record is always in flight, so every round of heartbeats began an exchange. | 0.3 |
| The periodic check stays within the last eighth of its jitter | The longest period, and so the bound of a repair, is unchanged. | 0.3 |
| Follow-up probes gain 1 token a round, not 2 | The burst of 256 is unchanged. The target's churn needs about 450 an hour, and 720 remain. | 0.4 |
| A connection reads its TCP state only after 4 KiB | That system call preceded nearly every small message. | None; 1% of the profile |

| Not built | Why |
| --- | --- |
| A catch-up after a lapse asks a sample | It would ask 8 of a ring's 12 neighbours, but then needs the periodic check, which asks 4. |
| The periodic check asks both neighbours in place of two followers | 2.9 calls per ring against 3.1, by calculation, and one silent member would cut the cycle. |
| Members that stay do not compare | They must have every saved record before they forget a former holder. [The options](sampled-comparisons.md#options) are unchanged. |

## Results

`bench churn --nodes 400 --records 150000 --read-rate 800 --upload-rate 200 --duration 100s --idle 0 --seed 1`, one run each on 10 cores. Each change affects other methods, so the rows are their own gains.

| Calls per node and second | Before | After |
| --- | --- | --- |
| Heartbeats | 3.46 | 3.09 |
| Probes | 2.82 | 2.59 |
| Summaries | 5.44 | 5.22 |
| Gossip; exchanges of tables | 1.47; 0.14 | 1.47; 0.13 |
| All | 23.7 | 22.4 |

**The gains are about half of those expected, and the changes to gossip gained nothing here.** Among 400 members a record is relayed within 0.8 s, and they arrive less often than that. Those changes are for 1,000, which was not run.
The nodes used 4.6 and 3.6 cores, but the machine was much busier in the first run, which was void by latency. So that is no measure of the gain.

## Idle cost and start

`bench churn --records 100000 --idle 45s --duration 1s --churn 0 --paused 0 --read-rate 10 --upload-rate 1`, one valid run of 1,000 nodes on 10 cores: an idle node took 22.2 MiB while empty and 29.9 with records, and 0.11% of a core in both cases.
The earlier 36 MiB and 0.32% had ten times the records and another machine, so the difference is no measured gain. With 420 connections, the floor is [24 MiB](idle-memory.md).
The start took 831 CPU-seconds, which is 26 s on 32 full cores. Nothing was changed there, and [its limit](full-length-churn.md#what-limits-the-other-targets) stands.

## Events

`GOMEMLIMIT=64MiB fenwick bench events --rounds 2 --idle 40s`, 3 runs that overlapped on 10 cores of a busy machine:

| CPU-seconds; calls | Join | Eviction | Return |
| --- | --- | --- | --- |
| 1 | 10.6; 11,346 | 5.8; 6,317 | 5.1; 8,132 |
| 2 | 7.9; 10,458 | 2.8; 5,557 | 5.3; 8,174 |
| 3 | 7.7; 8,923 | **38.9; 58,958** | 11.6; 9,818 |

One eviction of the third run took 87 s instead of 44, with about 85,000 summaries and 14,000 heartbeats more. That fits a lapse of half of the leases, and the machine's load had a peak then. The run was valid and kept no logs, so the cause is unknown.

**6,000 calls are out of reach for a join.** In the second run it had 1,560 challenges for 224 audits, 530 calls for the copy, and 3,600 gossip messages, with which about 370 neighbours are told of each step and confirm it. Those are 5,700 without any of its 3,600 summaries.
A confirmation could replace the announcement of its step, which would save about 740. Its 1,000 handshakes alone take 2 CPU-seconds.

## The member cache

`bench members --nat-traversal` gives all 40,000 members a public address, in a network namespace of its own. The NAT code's cache then held 12 MB, mostly parsed addresses and a second map. It now keeps the texts, and three bits per member.

| One run each, on a busy machine | MiB | Percent of a core | First table; start, s |
| --- | --- | --- | --- |
| With the parsed addresses | 178 | 2.1 | 2.8; 0.6 |
| Without them | 145 | 2.3 | 3.3; 1.4 |
| Without NAT traversal | 131 | 1.7 | 4.1; 0.9 |

The memory is one sample, and includes the collector's headroom, so part of that gain may be chance. A quarter of the CPU time is dials of the benchmark's silent members.

`TestHomeReplacesRelaysThatAcceptNoConnections` timed out in 3 of 21 runs with this change, and in 1 of 20 without it, on saturated cores. It takes 44 s, or a multiple of about 30 s longer. The cause was not found.

## 90% returning

The run that [gave no verdict](full-length-churn.md#results) was stopped too early. The successors of a destroyed node wait for the whole repair delay, which is 8 minutes with `hour` = 2m, and the final check needs their copies.
The benchmark would have ended by itself, but did not say why it waited, and with a longer `hour` its general timeout would have ended the wait first. That wait now has its own message and bound.

`bench churn --nodes 150 --records 60000 --read-rate 300 --upload-rate 75 --duration 100s --idle 0 --churn 0.08 --returning 0.9 --repair-delay-bytes 3MB` was valid in its one run, on 10 shared cores.
It used 1.9 cores, and had a read p99 of 16 ms, or 98 with missing keys. The last repair ended 209 scaled minutes after the faults.
The polls of deferred cells raise the summaries to about 10 per node and second, so the full size will need more than 20 cores. It was not run.
