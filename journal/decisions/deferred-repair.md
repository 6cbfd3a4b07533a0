# Deferred repair

## Problem

About 90% of departed nodes return with their disks. Each eviction started a copy of the node's whole range, which became surplus at the return and had to be proved and pruned.

## Comparison

`go test ./internal/sim -v -run TestRepairPolicies -sim.policy-hours 24` runs real nodes: 24 on one ring, 240 records, 5% stopping per hour, outages lognormal with a median of 30 minutes, and 10% with a lost disk.
Each row is the mean of the same three schedules. The short timeout was a build overlay. Transfers take no time here, which favours immediate repair: a real seventh copy takes hours.

| Repair | Departure timeout | Copies made per record and day | Time with 6 live copies | With 5 | With fewer |
| --- | --- | --- | --- | --- | --- |
| Immediate | 10 min | 6.16 | 5.5% | 0.094% | 0 |
| **Deferred for 4 h** | **10 min** | **2.21** | 26% | 0.32% | 0 |
| Immediate | 2 min | 8.28 | 1.2% | 0.013% | 0 |
| Deferred for 4 h | 2 min | 2.46 | 25% | 0.013% | 0 |

Deferral alone saves 64% of the copies, and triples the time at 5 copies. The short timeout alone costs 34% more copies. Together they are better than today on both counts.

Deferral is the default. The timeout stays at 10 minutes, although the last row is the best. It also sets the lease, which would be 1 minute, so every reboot would be an eviction, and every outage of a minute would suspend a node's deferred cells.
The schedule has few such short outages, and I did not measure their cost or that of the gossip. Part of that row's gain is the faster poll, once per lease, which could be had without the timeout. That was not measured by itself.

## Design

| Question | Choice |
| --- | --- |
| A state for a deferred cell whose copy has begun | None. Its deadline is moved to the present, so after a restart it still does not prolong the catch-up. |
| How a successor learns of a second loss | A poll per lease, and one when the group changes. A complete member counts in any view: just after an eviction, some have not heard of it. |
| Who copies if two defer | The nearer one. A member that lacks as many bytes as at the last poll has stalled. Its count would not do, because new writes raise that. |
| When the copy blocks pruning | On a pruner's offer of records, or a refused challenge after a restart. Any challenge would be simpler, but `check` and `put` send those too. |
| A return with an empty disk | The successor asks the returner for its bytes in the cell. |
| Small archives | A delay of at most a lease is none, so no existing test changed its limits. |

A newcomer inherits the deferral of the member that it displaces. At first the evicted member did so too: back with an empty disk, it took its cells over without their records, and ended the successors' repair from many links.

## Checks

3,600 random simulator runs that begin with an evicted member passed, 2,400 before and 1,200 after the join was rewritten. The scenario `deferred-repair` passed once on 1 ring and once on 32.
The checker excuses a deferred range under P7 on the node's own word, and only in that scenario. The simulator checks that the node gives no vote there.

## Conditions that end a deferral at 7316e22

The successor polls the group when it changes and once per lease, and copies before the deadline if:

- under 6 other members are complete, copying or silent;
- the evicted member is revoked, or has returned with under half of the cell;
- a pruner pushes records there, or a vote is needed from a suspended cell;
- it lacks at most 1/16 of the cell, or has missed writes that no report names;
- it deferred for a newcomer that is too small, full, unreachable, or silent for a departure timeout.

A silent member may only be paused, so it ends no deferral until its eviction. If under 6 holders answer, the successor copies **provisionally**, and stops within 1/16 of the cell once they do.
It does so if most silences that it saw lately ended in evictions, if under 4 holders answer, or after a departure timeout.
