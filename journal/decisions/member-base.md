# The member table as an immutable base with an overlay

## Problem

Among 40,000 members, a founder of 216cdb68 had 159 MiB of private memory and 40 MB on disk, and used 1.0 to 1.8% of a core under 5% churn.
The eviction and return of a tenth cost it 12 CPU-s, of which 3.6 are signatures. Each view walked the table, each newcomer copied the ring index,
and each start and each 8 MiB of log rewrote every record. The budgets are 60 MiB, 15 MB, 0.6% and 6 CPU-s.

## Decision

- **`core/memberbase`** is one immutable file: the ring index, a row for each record, three lookups and the signed records. It has 720 bytes for a member and 2.1 kB for an eviction.
  It is a function of its records, so a machine's nodes share that of the [founders](founders-base.md).
- **`membertable`** has the later records in an overlay. A snapshot shares its pages, and two snapshots list their differences.
- **`placement.Ring`** is a role for each slot of that index, with a small index of newcomers. All rings of a view share it, and differ only in the roles that they count.
- **Records are decoded on demand, and interned through weak pointers.** Many callers compare records by address. They stay correct, and no caller can see when the collector runs.
- **`statestore`** writes a table file with the base's hash and the overlay. Seals, the log and the reserve work as before, on that smaller file.
  A table below 64 records has no base, so a small network makes the same file operations as 216cdb68.
- **Compaction** follows an overlay of 1/16 of the base while the table is quiet or at a clean stop, and of 1/4 in a burst or beside the founders' base.

## What each change gained

`BenchmarkWideView` on 32 rings, with 6% newcomers and 10% evictions, and the same operations at 216cdb68. One run each on a busy AMD EPYC. The latter leave out the walk of the table that preceded each view.

| 216cdb68 → now | 4,000 | 10,000 | 40,000 |
| --- | --- | --- | --- |
| Newcomers' index: view after a newcomer, ms | 1.4 → 0.21 | 4.2 → 0.24 | 19 → 0.43 |
| Roles and differences: view after an eviction, ms | 0.37 → 0.18 | 1.1 → 0.25 | 5.0 → 0.30 |
| Stored index: first view, ms | 14 → 3.9 | 54 → 16 | 253 → 102 |
| Cached subjects: `ListAffected` after its first call, ms | 9.2 → 5.6 | 23 → 6.2 | 79 → 17 |
| No ring for a vote: a panel with former members, ms | 0.49 → 0.014 | 1.1 → 0.013 | 4.8 → 0.018 |
| **Cost:** a random group with its 7 records, µs | 1.2 → 3.8 | 1.7 → 6.4 | 2.9 → 12 |

What remains of a view is the comparison of the node's neighborhood on 32 rings. `BenchmarkWideTable` saves the table in 1 ms instead of 66.
**A list of all 49,000 records takes 14 ms instead of 0.8**, and more if they are not in use. Notaries, registrars and the root of a survey still make one.
The transport's cache of members, audits, statements and allowances now read changes or summaries.

`fenwick bench members --founder --duration 2m`, one run each, while other work kept the host's cores busy:

| 4,000; 10,000; 40,000 members | 216cdb68 | This change alone | With [exchanges](table-exchanges.md) and the [founders' file](founders-base.md) |
| --- | --- | --- | --- |
| Private memory under churn, MiB | 57; 81; 159 | 49; 53; 88 | 40; 42; **45** |
| CPU under churn, % | 0.26; 0.45; 1.78 | 0.24; 0.29; 0.50 | 0.25; 0.32; **0.46** |
| A tenth evicted and returned, CPU-s | 1.8; 2.7; 12.1 | 1.7; 2.2; 7.4 | 1.6; 2.4; **6.4** |
| In that: private memory, MiB | 72; 95; 207 | 67; 81; 140 | 49; 63; 95 |
| In that: MB written | 9; 14; 78 | 21; 15; 46 | 8; 13; 44 |
| Own disk, MB | 5.6; 11; 40 | 5.0; 9.4; 31 | 2.2; 2.2; **2.2** |
| After that event | 11; 22; 52 | 6.3; 13; 40 | 3.8; 6.6; **12** |

With this change alone, the node still had the list of founders in memory, and its own copy of their base.
The event misses its budget by 7%. In a profile of 5.8 s, signatures took 3.3 and no other job over 0.4. The memory in it is mostly the collector's headroom.

A node that joins an old network of 40,000, with 9,000 tombstones, shares no base. The last column also has the new exchanges.

| | 216cdb68 | Compaction at 1/4 only | Also at 1/16, at a start | At 1/16, at a clean stop |
| --- | --- | --- | --- | --- |
| Anonymous memory under churn, MiB | 198 | 112 | 189 | 45, and a base of 46 |
| CPU under churn, % | 1.03 | 0.57 | 0.57 | 0.48 |
| The event, CPU-s | 10.2 | 7.7 | 6.5 | 5.8 |
| Disk before its first stop, MB | 85 | 76 | 70 | 70, and 52 after it |

## A mapping that cannot hang or change

A page fault is no system call, so one on a hung disk would stop the whole process at its next collection. A truncation would cause SIGBUS, and a write wrong groups.

| Option | Result |
| --- | --- |
| A plain mapping | Rejected for those reasons |
| Only the index in memory; signatures and votes read to be relayed | Rejected. A hung disk would stop heartbeat replies and exchanges, and a record without its signatures could reach a proof or a peer. It would save up to 29 of 48 MB. |
| Always a private copy | 9 GB for 320 nodes on a machine |
| **`mlock` and a read lease, or else a private copy** | Chosen. The kernel delays a writer while the node moves a private copy to the same address. The next rewrite of the table file writes the base again. |

A lock needs `RLIMIT_MEMLOCK`, which is 8 MiB by default, so most volunteers get the private copy. With one node on a machine, that is the same memory.
If a node is paused for longer than the kernel delays a writer, 45 s, it can read the changed bytes until its signal handler has run. That ends the process, and names the file.

## What failed

- The first policy kept a newcomer's 9,000 tombstones in the overlay, at 2.8 kB each and twice on disk. The second compacted at the start, whose peak then stayed in the heap.
- The check of an eviction decoded 64 possible signers, which took 0.65 s of the event. It now reads only the keys of the actual ones.
- The encoder's pool kept a buffer of 20 MB, from the signature of the founders.

## Checks

- The rings, the table and the views of 216cdb68 are the oracles of `TestRingsMatchTheOracle`, `TestTableMatchesTheOracle` and `TestViewMatchesTheOracle`.
- Without a base, 60 simulator seeds on 2 and 4 rings had the same trace hashes before and after the change. Half of all seeds now have a base from 3 records on.
- With `-sim.min-base 3`, one script failed. It fails 12 of 24 seeds without a base too, and 10 with one.
- 210 processes of 216cdb68 were half upgraded, and went through 10 evictions and returns, 4 joins and compactions. Two bases were overwritten under running nodes, and two while stopped.
  Every record was read back, and both releases had the same table.
