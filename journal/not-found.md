# A wrong "not found" after a partition or a restore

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

One silent member would then block most activations in a small network, so up to 200 members "all but 5" is enough too. Above that, a newcomer stays joining until the silent member returns or is evicted.
Finding the subjects hashes every member's panel points: 160 ms at 40,000 members, so a retry first pings the members that were silent.

Two newcomers that know each other both attribute the first displaced member to the other. Each therefore saves which members became active after itself, and compares with the panels without those.
My first test of this isolated the second displaced member, and passed without the saved list.

## Evictions

While writing the argument I found that evictions change panels too. A member with 11 of its panel on its side has a lease without any leased grant. The other side evicts those 11, which have no lease,
replaces them, and evicts the member. An eviction now needs 6 witnesses. The price: a member that is lost with 11 of its panel needs a revocation. By the binomial distribution that is 0.03% of the lost members
when 25% of a large network is lost, and 0.6% at 35%. A signer also needs a lease now, and must be on the panel in its own view.

Evictions in both directions remain, as `docs/protocol.md` states. No script was written for that.

## Snapshots

| Option | Verdict |
| --- | --- |
| Wait for every member of the group, without 3 complete ones | Built. Alone it ends with the eviction of the holders. |
| Wait until they return or are revoked | Exact, but a restart of the whole network that one member does not survive would end 404 in its 7 cells. Not built. |
| Compare inode numbers or change times | Misses block-level and filesystem snapshots. Not built. |
| A progress mark that the panel remembers | Built. One append per heartbeat interval while records arrive, and nothing when idle. |

The mark is not tied to the sequence number of the member record, because a restore with a new address raises that before the first heartbeat.
With 5 empty disks the old code raised the alarm, and then cleared it: a node counted as empty only while it was catching up, which ends with the incomplete reconciliation. The loss is now saved until the node is complete.

Each part was removed in turn. Without the wait, the 2 short outages fail. Without the mark, or without the saved loss, the 5 long ones do.

## The possible-loss alarm

A simulator script with 40 members, about 10% paused and 24% killed per scaled hour for 2 hours, on 24 seeds, lost nothing and raised the alarm 356 times.
Most alarms counted paused members, and many came from nodes that were complete and went on voting absent, for which the text was false. Clearing was not logged.

The alarm now needs every asked member to have answered, and an incomplete cell: 161 alarms, of which 153 had cleared when the runs ended. The absent votes are unchanged.
In 10 of the 24 seeds, before and after, it lasted until a revocation. A cell with fewer than 3 complete members and 3 or more destroyed neighbours cannot recover by itself.
Trusting one complete member would end that, but it may be one of the 2 that missed a write. The 1,000-process run was not repeated.

## Saving the table

Each confirmation rewrote the table. It now appends the changed records to a log. `BenchmarkWideTable`, 40,000 members, on a busy machine:

| Save | Time | Bytes | Disk operations |
| --- | --- | --- | --- |
| Rewrite | 337 ms | 21.4 MB | Create, write, fsync, rename, fsync of the directory |
| Append | 0.29 ms | Under 512 for one record, plus about 40 for each panel that the node is on | Open, write, fsync |

The first save of a process, and the one after a failure, rewrite the table under a new random generation. So no entry follows a torn one, and a stale log is ignored. The effect on `bench home` was not measured.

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

## A store that pruning has emptied

An independent campaign of 70,700 seeds had one failure, of convergence: in seed 45517990 every member kept the possible-loss alarm after one eviction and a restart of the whole network.
I suspected the two empty disks and the snapshot in that run. A trace of the tallies showed 4 other members that claimed a loss. Newcomers had taken their records over, they had pruned all of them,
and at the restart "once complete, once stored a record, now empty" counted as a lost disk. One evicted member and 4 lost disks could be all 5 holders of a record.

The node now saves whether its store was empty at the last heartbeat. The field is optional, so the format version stays 2. A script of that case fails on 5 of 10 seeds without the fix, and on none with it. Its default seed was at first one of the other 5, which a review noticed.
The alarm can still appear until the catch-up ends, because an empty store does not count as once complete. Counting it would also trust a store whose files vanished just after its first write.

Loading the member log stopped silently at a damaged entry, and so dropped confirmations that other nodes rely on. It now searches for the next valid entry, and warns.

## A loss that came back after a restart

The next independent campaign had the same lasting alarm in 2 of 60,000 seeds, 47021296 and 47052475, and 61fb993 has it too. Seven disks were replaced in turn, the whole network lost power within 2 s, and one member was destroyed.
Each replaced member had caught up, and still reported a loss after the restart, for two reasons:

| Cause | Fix |
| --- | --- |
| The end of the loss was saved up to 1 s later, because saves are spaced | It is saved at once |
| After a loss the mark continued from the restored value, and panel members that had not saved that lower mark returned the old one | The mark continues above the remembered one |

A script of that case fails on 9 of 12 seeds without the fixes, and on none with them.

## A network of 7 did not wait for the last holder

A script of the next independent check gave a **wrong absent vote**, in code older than that day's changes. A record is on exactly 5 of 8 members; 4 of them return with empty disks, and the fifth is evicted.
The alarm is raised, correctly. When the fifth returns it is no longer evicted, but has not answered yet, and the other 7 completed their cells without it: a network of 7 was exempt from waiting, because it can evict nobody.
The same script on 7 members needs no eviction at all.

| Members | Seeds with a wrong vote, of 24 | With the fix |
| --- | --- | --- |
| 7 | 24 | 0 |
| 8 | 8 | 0 |

The exemption now applies only to silent *active* members, and only while they and the known losses are at most 2. Removing it would end 404 in every network of 7 that restarts with one dead member, until that is replaced.
The price is that the limit for snapshots of the last minute needs no eviction in such a network. The random scenarios start with at least 8 founders and lose at most 2 disks in a round, so they did not find this.

## A source that did not know of its loss yet

The same check then staggered the returns: 2 of the 4 lost disks at once, and the others 20 s later, while the last holder stayed away. That gave a wrong absent vote, and a **wrong 404**, with 8 active members.
A restarted member answered summaries before its first heartbeat reply, so it was covered and not yet counted as lost, while the earlier two no longer counted as catching up. Neither count reached 4.
A member now counts only from its first lease. The script fails on 7 of 30 seeds without that, and on none with it. Its records are still fetched before then.

Both faults came from scripts that combine 4 or more lost disks at one key, which the random scenarios never do.

## Lost disks in random order

So I wrote a random script beyond that budget: 7 to 16 members, all but 1 to 3 holders of a record wiped or restored, returns at random intervals, and restarts in between.
**11 of 640 seeds gave a wrong absent vote**, all with 7 members, in spite of the narrower exemption above. I did not trace them. Several came 1.5 departure timeouts after a return, when a node stops counting empty disks;
and with 7 members, the panel that should remember a lost disk is mostly lost too.

The exemption is now gone: with at most 7 active members, a cell is complete only with 3 complete members or an answer from every member. None of the 640 seeds fails, and the limit for snapshots needs an eviction again.
The price is the one that I had tried to avoid. A network of 7 that starts with one member down answers "unavailable" in place of 404, until that member returns or is replaced.
