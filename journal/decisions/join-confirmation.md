# A wrong "not found" after joins during a partition

## Problem

P3 had two documented exceptions that no test had produced: joins during a large partition, and several snapshots from a node's latest run. Scripts produced both, and two further cases.

| Script, on the code of 514a596 | Seeds that violate P3 or P7 | With the fixes |
| --- | --- | --- |
| 7 of 22 founders cut off, and 12 newcomers on the other side, with and without a restart | 20 of 20 | 0 |
| 12 of 28 cut off, **no join at all** | 10 of 10 | 0 |
| 3 or 5 holders restored, the others stopped for less than a departure timeout | 20 of 20 | 0 |
| The same until they are evicted; also after a restart of all nodes, and after the restored nodes' own eviction | 40 of 40 | 0 |
| **5 empty disks**, the other 2 holders evicted | 10 of 10 | 0 |

The first three attempts at the partition script gave no violation, with even splits of 24 and 26 and up to 24 newcomers: the stale side lost its leases in a cascade, or the newcomers could not copy their cells.
The script that works draws the low bytes of each position until its panel has the needed split. So the case is improbable, but needs no unusual size.

## Joins

| Option | Verdict |
| --- | --- |
| Successors give no receipt until a majority of the old group knows them | Independent of leases. But a range whose group is destroyed takes no writes until a revocation, which `lost-group` and `partitions` do today. Not built. |
| Absent votes need grants from 2/3 of the panel | A margin only: enough joins use it up. Not built. |
| Each member registers its panel, and changes it by joint consensus | Exact while its members stay. It needs a durable registry on each panel member, and an unsound escape once a third of a panel is lost. Not built. |
| An activation needs the subjects of the panels that it enters, and the members that it displaces | Chosen. It extends the existing confirmation, and costs nothing when idle. |

One silent member would then block most activations in a small network, so up to 200 members "all but 5" is enough too ([now 4](../bugs/newcomers-evict-lease-holders.md)). Above that, a newcomer stays joining until the silent member returns or is evicted.
Finding the subjects hashes every member's panel points: 160 ms at 40,000 members, so a retry first pings the members that were silent.

Two newcomers that know each other both attribute the first displaced member to the other. Each therefore saves which members became active after itself, and compares with the panels without those.
My first test of this isolated the second displaced member, and passed without the saved list.

The other cases are in [eviction-witnesses.md](eviction-witnesses.md) and [progress-mark.md](progress-mark.md). The checks below cover all three changes.

## Checks

| Check | Result |
| --- | --- |
| The 11 scripted cases, 10 seeds each | No violation |
| 10,800 seeds from 43,000,001, before a rebase onto changes of gossip and scheduling | No failure |
| 5,400 seeds from 43,020,001 at dccce45 | No failure |
| 12 of the 24 fault scenarios: `partitions`, `lost-group`, `rollback-majority`, `wipe-majority`, `restart-all`, `lose-founders`, `stale-founder`, `leave-to-newcomers`, `adjacent-churn`, `conflicting-views`, `damaged-disks`, `two-down` | Passed. The soak was not run. |

Against the parent commit, on a shared machine:

| | Before | After |
| --- | --- | --- |
| `partitions`: acknowledged writes; share of requests with 503 | 3,225 of 4,001; 8.5% | 3,212 of 4,007; 8.3% |
| `lost-group`: the same | 2,748 of 2,772; 7.4% | 2,752 of 2,776; 7.0% |
| `bench reclaim`, in the order before, after, after, before: seconds | 5.08 (void, on read latency), 4.01 | 5.05, 4.18 |
| The same: CPU-seconds of the nodes | 89, 75 | 92, 79 |
| Revocations after an alarm, in the same 5,400 seeds | 1 | 5 |

Three earlier pairs of `bench reclaim`, on a draft, were all void: 8.1, 9.5 and 8.0 s before, and 9.8, 8.9 and 13.6 s after. The disk was full for a moment during the last.

Revocations were 13 in all 19,800 seeds with the change, against 23 in the earlier 100,000. That rise is not explained. Two of them were read, and each had 3 or 4 members destroyed in two rounds.
Seed 43,021,725 shows an older weakness: 4 unsettled evictions, one of them of a joining member, block a cell that has 6 complete members, and an incomplete node never settles them.
Confirmation may have made that guard unnecessary. It was left as it is.
