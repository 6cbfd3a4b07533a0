# Activating beside a silent member

## Problem

Above 200 members, a newcomer stayed joining until all affected members answered at once: about 16 whose panels it enters, and 2 that it displaces there. With 5% paused, that fails 60% of the time, by calculation.
The newcomer then publishes a further step, for which every node builds a view.

## Argument

Safety never rested on that wait, because a partition can begin just after it. It rests on the [confirmation](join-confirmation.md), which is unchanged: an active node grants and signs nothing until every affected member has saved its record.
The wait only keeps that abstention from lasting for ever, as it would if a dead member's panel filled with newcomers that wait for it.

| Option | Verdict |
| --- | --- |
| Confirm without 1 or 2 affected members | Unsafe: the subject and its displaced grantor may be behind one partition. |
| Always activate | A wave of joins could make a dead member impossible to evict. |
| **Activate if each silent member can be evicted without any newcomer** | Chosen. |

The newcomer asks the members that stay on the subject's panel once every known joiner is active. Each answers only if it is confirmed, has a lease, and gets no answer to its own ping of the subject. 13 of 16 can evict with the fewest witnesses.
So the subject is either evicted, or returns and sends the newcomer a heartbeat. If more of its panel fail meanwhile, the margin is up to 3 members smaller than it was with the wait.

A silent *displaced* member still delays the activation, in about 10% of the joins. If it accepts no connections, it dials only joining members, so an active one could wait for it without end.
The gain under churn was not measured.
