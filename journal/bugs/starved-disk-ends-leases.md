# An overload that starved the disk sustained itself

## Problem

With hundreds of nodes on one starved disk, members stopped voting for as long as the load lasted, and running ones were evicted. [That reading of the logs](../decisions/load-shedding.md#real-processes-with-all-changes) had no control and no test.

## The loop

An fsync of over 20 s marks the disk as hung. That limit does not scale, and with `hour` = 2m a lease lasts 10 s and an eviction needs 20. The panel refused the heartbeats of a hung member, so 30 s cost a lease, and 40 s could cost the membership.
Each lapse ends in a comparison of 224 cells, and each eviction in syncs on 400 members. With `hour` = 1h the same needs syncs of over 5 minutes, by calculation.

| Option | Result |
| --- | --- |
| A hung disk never ends a lease | Rejected: a member whose disk hangs for good must be replaced. |
| A longer fixed limit | Rejected: it only moves the threshold, and delays every real case. |
| A member with any slow sync signs no eviction | Rejected: the lapses remain, and a network of slow hard disks would never evict. |
| **A grantor tolerates a hang of 16 times its own slowest recent modification, up to 10 minutes** | Chosen. A hang that lasts outgrows every tolerance, and a grantor whose syncs take under 1.25 s acts as before. |

A heartbeat and its reply now have the age of the hang. The grant and the reset of the member's silence are still one condition, so leases and evictions intersect as before.
No vote relied on the lapse: receipts, proofs and absent votes check the voter's disk, as they had to during the first 20 s.

A search for other waits of the heartbeat task found one. It saved a new node's first table itself, with several syncs, and sent nothing meanwhile. The save now has its own task, and only the lease waits for it.

## Controls

**Simulator**, `TestSlowSyncsOfAllMembersEndNoLease`: 32 members under the load of `churn` for 2 minutes, with syncs of 5 to 10 s, and a tenth of up to 80 s.

**Real processes:** 120 nodes under that load without faults, on a filesystem that `fsfreeze` stops 3 times for 35 s. The two builds ran side by side, once, on 5 cores each.

| | Before | After |
| --- | --- | --- |
| Simulator: members that lost their lease; requests for signatures of evictions | 30; 965, in 1 seed | 0; 0, in 3 seeds |
| Simulator: processor time of the messages, s | 102 | 73 to 79 |
| Processes: lapses | 360 | 0 |
| Processes: calls per node and second; cores | 91; 2.4 | 56; 1.6 |
| Processes: failed uploads, of about 9,000 | 7,124 | 2,059 |

A frozen filesystem still raises the calls from about 15: each waiting write causes pings, and a read of a missing key asks again. Only [shedding](../decisions/load-shedding.md) bounds those.

## `--churn 0.3`

`bench churn --nodes 320 --records 100000 --read-rate 640 --upload-rate 160 --duration 150s --churn 0.3` on 10 cores of a busy machine. The load alone takes 2 cores. No disk hung in these runs.

| Build | Cores that the nodes got | Running members evicted | After the last fault |
| --- | --- | --- | --- |
| Before | 8.4 | 0 | The surplus was gone after 41 scaled minutes, about 25 after the last eviction. 122 nodes needed the authority. |
| With the tolerance | 3 to 5, beside other programs | 0 | **No recovery in 120 scaled minutes**, and at most 25 of 120 departures evicted |
| With the pause of pruning below too | 8.2 | 0 | The surplus was gone after 46 scaled minutes, and CPU use was that of the load about 20 after the last eviction. **215 nodes needed the authority.** |

In the second run half of the nodes were still catching up 3 minutes after the faults. A node made 49 calls a second, of which 16 were the waits, surveys and challenges of blocked cells, and 7 were pings. It shed most reads.
**Shedding holds the congestion near its limit, so any background work that ignores that limit takes the place of clients, catch-ups and evictions.** A pruner now starts nothing for 10 s after each sign of that congestion.

40 simulated members share a processor under the load of `churn`, while 8 are destroyed and 8 join. One seed each, sampled every 20 s:

| Cost of a packet | All evictions and activations done, s: before; after | Surplus after 225 s: before; after |
| --- | --- | --- |
| 500 µs | 122; 102 | 0; 0 |
| 700 µs | 184; 122 | 741; 155 |

The second run was not repeated on so few cores, so only the simulator shows a gain of the pause. In the third, surveys and waits still reached 22 calls per node and second, probably because slow syncs repeat them below the limit of the congestion.

**The target of 10 scaled minutes is not met on a saturated machine.** An overload postpones joins, repairs and audits, and those still have to run: a backlog of T seconds at a utilization of u needs T / (1 - u) afterwards.
An eviction also needs 11 of 16 panel members that have each reached their own panel for a departure timeout. While a fifth of the members is dead and many have lapsed, few panels have that, and no safe rule avoids it.

## Exits that an overload can reach

Two nodes had [exited](../decisions/return-timeline.md#a-node-that-exited) without a kept log. By reading, the daemon ends only on a signal, a finished leave, a failed start, a permanent error of the gateway's listener, or a fatal error of the runtime. No timeout ends it.

- **Thread IDs.** Each blocked system call holds a thread, and Go exits with status 2 if it cannot create one. Overloaded nodes had 16 threads each instead of 8, and `kernel.pid_max` was 32,768 for several large networks. That fits both exits, but is not shown.
- **A panic.** The commit of one exit had [one](relayed-miss-crashes-a-download.md) in the download of a large record, which is fixed.

No node exited in the runs above. A devnet now appends the exit status to the node's log, and its errors quote both. A benchmark does that for every node that has exited, also on emulated machines, and keeps all logs of a void run.

K120 later showed an exit for lack of threads behind a slow disk, and bounded the blocked calls. Both candidates thus have a fix, and the row has left the known issues. Without the logs, the cause of the two exits stays unproven.
