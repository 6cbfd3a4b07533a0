# Evictions that no ledger remembers

## Problem

Only a cell's group keeps its former holders for good. If an evicted member had the last copy, and that group then lost all of its disks, rule 3 completed the cell and reads gave 404.
The same happened, by definition rather than by accident, if the group had repaired the cell first.

`TestLossOfAWholeGroupDoesNotHideEvictedHolders` scripts it with members that are not founders, because a founder's tombstone comes back through the network file.
With empty disks, with snapshots, and with empty disks after a repair, 26 of 30 runs gave a wrong absent vote.

## Options

| Option | Verdict |
| --- | --- |
| Nodes outside the group poll it until it is complete, and remember the eviction meanwhile | About 5,000 requests per eviction on 32 rings, by calculation. It misses the loss after a repair. Not built. |
| A query from an incomplete member renews their timeout | No new message, but it fails if the group is destroyed and cannot be evicted for 3 departure timeouts. Not built. |
| A group that has lost all disks waits for the authority | It needs a new signed statement, and 7 snapshots look like 7 restarts. Not built. |
| Every nearby tombstone blocks rule 3, unless the asker has resolved it | A member has no tombstones from before its join. After a start of the whole network, every group with 5 such members would need revocations. Not built. |
| The same, unless any one source accounts for it | Chosen. The tombstones are already durable, and rule 3 already asks the nearby members. |

One source is enough here, unlike for a named former holder: a dishonest source can do harm only after the rest of the group has lost its disks. [That is now excluded too](../bugs/liar-accounts-for-evictions.md).

The first version still failed 1 of 40 runs. The evicted member returned during a comparison, and so was neither evicted nor a source. Sources now also name the nearby members that are returning.
In 5 others the alarm outlasted the return: it had been raised for a whole cell of which a part was complete, and that part had no comparison due.

The model no longer skips the combinations in which nobody names a former holder, and now counts the copies on evicted members that have been replaced.

## Price

The script now passes 100 of 100 runs. In the churn benchmark of [voting-rules.md](voting-rules.md), with 32 rings, 0.022% of 9,024 missing keys got no 404, and none of 451 after the last fault (one run).
Of random seeds with one ring, 2.40% of 53,250 needed a revocation, against 2.35% of 20,000 before.

## What remains

The rule needs one tombstone among the 14 nearest active members. If all of those are restored to snapshots from before the holder's join, their disks and messages are those of a plain restart, which has to complete.
Only distant tables differ, and a rule that waited for those would never complete in a large network. Tombstones also expire, and an archived one is not consulted.

## A campaign of 53,250 seeds

Four seeds failed with one ring. None was due to the rule above.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 1 | A read checked its lease, then blocked on a hung disk while it verified the store's directory, and voted absent 12 s later. | The lease is checked afterwards, and must be the same one. |
| 3 | Reads stayed unavailable beside destroyed members, with fewer than 5 faulty ones. An incomplete node had adopted resolved holders from members outside the group, or a member that had been in the group only since its restart counted as suspect once it was displaced. | Only the possible holders' lists are adopted. A member that no possible holder names, with none silent, trusts its disk there. |

One such alarm remains, in 1 of about 10,000 seeds with faults aimed at it: seed 79400217 at 010b5a0, in the campaign build with one ring and the faults "permanent loss", "cut at a take-over" and "crash loop".
A displaced member was itself a possible holder, and still named members that the group had resolved. With 2 destroyed members and a restart, that made 5, and the cell needed a revocation.
Ignoring its list would be unsafe if the group had been displaced behind a partition, so the cell stays unavailable, and the seed fails `convergence`.

A seed costs 0.35 CPU-seconds with one ring, and 2 to 4 with 32. That profile is flat: no function has over 6% by itself.
A fast path in the comparison of keys and a skipped lookup of the group gained nothing measurable (22 to 24 s for 10 seeds, with and without), and were dropped.
