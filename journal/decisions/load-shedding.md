# Clients' requests kept an overload alive

## Problem

A run of `bench churn` whose host withheld a third of the cores [collapsed](churn-cost.md#results), and did not recover under its load.
[Earlier changes](wide-overload.md) had made all background work yield to congestion. Clients' requests did not, and no simulator test had any during an overload.

## The loop

**Real processes.** 300 nodes on 6 cores with 16 rings, 40 further connections, 600 reads and 150 uploads a second, at e6934d51. All nodes were confined to one core for 50 s. Calls per node and second, in one run:

| | Before | 20 to 45 s after the confinement | 45 to 70 s |
| --- | --- | --- | --- |
| Nodes that vote | 241 | 1 | 13 |
| Reads; of those, dials | 3.8; 0.3 | **25.2; 4.8** | 21.6; 4.6 |
| Writes; repair hints | 3.7; under 0.2 | 5.8; 3.0 | 7.2; 1.8 |
| Pings | 1.4 | **10.9** | 8.8 |
| Summaries, which end the lapse | 2.4 | 5.5 | 9.7 |

A read that meets silence, or members that are catching up, asks the whole group and 7 nearby members. It then asks them all again, up to 15 times. Each late call is followed by a ping, and each failed write by hints.
So the same clients cause several times the load exactly while leases have lapsed, and that load keeps them lapsed.

**Wrong guess: the collector.** The first analysis suspected the devnet's memory limit. The loop needs none: the simulator shows it.

**Simulator.** 32 members share one processor, of which the requests of `churn` take half. It is 4 times slower for a minute. In 8 of 8 seeds, the processor's queue was 6 to 10 minutes long after that minute,
and 25 to 30 after 4 further minutes at full speed. A read then took 90 calls. Once the queue exceeds every timeout, no reply arrives, so the congestion reads zero and the node retries as in a partition.

## Changes

The last column has 4 seeds, 2 minutes after the slowdown. Each row adds to the one above.

| Change | Result |
| --- | --- |
| None | The queue is 17 to 19 minutes |
| **A node sends no call for a client while its backlog exceeds a limit.** The backlog is the congestion, or the time for which 8 peers have not answered and no later call has been answered. It pings instead. | 35 to 41 s, and no member votes. Hints are 7 calls per node and second. |
| Hints are shed too, and the second measure keeps 128 samples instead of 8 | **All vote after 57 to 70 s** |

A shed call fails at once as unanswered, so no rule for votes or quorums changed. The request retries locally for 5 s, and then gets 429, or 503 if the node looks cut off.
The parts of admitted transfers are not shed. In a full run of `bench churn`, fewer than 0.0005 calls per node and second were.

With only those changes and a limit of 1.5 s, real processes still made 9 reads, 9 pings and 5 hints a second, and hardly any voted 95 s after the confinement. These followed, and were not measured one by one:

- The limit is a sixteenth of a lease, from 0.6 to 4 s.
- A read that 3 members have deferred asks the third as its last resort. It used to ask 11 more members first. One or two returners are still asked last.
- A retry after quick refusals waits for the queueing allowance, and the ping of a read or write for 4 times the congestion.
- Hints wait up to a minute for the end of an overload, as the comparisons that they request already did.

**Shedding every call was wrong.** `TestUploadBehindARouterQueueSurvivesASlowConnection` failed, because a single upload behind another program's queue of 900 ms was refused. A burst of 32 calls, and then one a second, is now exempt.

`TestOverloadEndsWhileClientsGoOn` has the simulated case, and a mutation removes the shedding.

## Real processes with all changes

Each row ran the two builds side by side, once, on 3 cores each of a busy machine. Both networks were confined to one shared core for 40 to 50 s. Calls are per node and second.

| Network | | Without the changes | With them |
| --- | --- | --- | --- |
| 130 nodes on 8 rings, whose load takes a third of the cores | Reads; pings, in the first 25 s afterwards | 21; 9.6 | 12; 5.6 |
| | All vote after | About 50 s | About 55 s |
| | Failed reads; uploads | 15%; 26% | 15%; 25% |
| 210 nodes on 16 rings, at the priority of their load generator | Reads; pings, 4 minutes afterwards | 23.6; 7.9 | 2.6; 2.9 |
| | Summaries; requests for evictions | 8.4; 2.3 | 15.2; 4.7 |
| | Sampled nodes that vote | **0 of 38** | **0 of 36** |
| | Logged evictions, for at most 25 departures | **61** | **32** |

**So real processes show that the clients' part of the loop is gone, but not that an overload ends sooner.** With ample spare capacity both builds recover.

**A second loop remains where the disk is starved too.** In the last case the nodes shared a loop device, whose worker competed with thousands of threads. An fsync took over 20 s, so three quarters of the nodes reported a hung disk.
Such a node loses its lease and is polled for eviction. After each fsync it gets a lease again and starts a catch-up, which keeps the cores and so the device full. That is my reading of the logs, without a control.
The original collapse also had a slow disk. [A later entry](../bugs/starved-disk-ends-leases.md) has the control and the fix.

## Rejected

| Option | Why |
| --- | --- |
| No request to a stalled member, or a bound per peer | Among 1,000 members, most requests meet peers that have not been tried yet. A ping then replaces each call. |
| Retries draw on the node's retry budget | A busy gateway needs thousands of retries while one group restarts, without any overload. |
| The windows of `flow` alone | They count bytes, and release a request whose members look stalled. In a long queue all do. |
