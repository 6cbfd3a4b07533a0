# Replication as packages

## Problem

At 216cdb68, `protocol/replication` had 5,697 lines. The [earlier split](service-split.md#replicationservice) had given each job a type, but all embedded one `Config` and reached into each other.
`comparisonService` both ran a comparison and had the state that schedules them, and the maintenance task edited the replacer's table. Sampling of neighbours, emergency copies and one scheduler for background work all have to go here next.

## Layout

A package imports only those above it.

| Package | Lines | State |
| --- | --- | --- |
| `alarm` | 219 | The alarms, and the cells that they are about |
| `intake` | 235 | Records that the filesystem has refused |
| `scrub` | 334 | The scrub's position, and each damaged copy's attempts |
| `handover` | 358 | Which member has confirmed which keys |
| `comparison` | 2,433 | One comparison, and what comparisons have found: attempts, agreements, differences and shortages |
| `repair` | 1,227 | Retry queues, stalls, deferrals, and the triggers of comparisons |
| `join` | 768 | The plan and progress of a join |
| `replication` | 431 | Assembly, the maintenance task, step-backs and extents |

The sum is 6,005. The 308 further lines are package comments, imports and each package's own `Config`.

Calls to a later package are four functions in a `Config` and one argument: a comparison requests another, probes for a running group and reports its verdict, and a push or a refused receipt ends a deferral.

For the next features:

- Emergency copies need `intake.DownloadEntries` and no comparison, so the intake is a package and the fetcher of one cell is not part of it.
- Sampling needs alarms and the scrub, which import no comparison.
- Each limiter has one owner. `comparison` has `admissionWindow` and `transferSlots`, with one acquiring call for a repair and for a copy, and `repair` has `ringWindow`.

## Rejected, by reading

| Option | Why |
| --- | --- |
| Move only `scrub`, `handover` and `repair` | They need the alarms, the intake and the comparisons, which `replication` would keep while it imports all three. |
| Keep joins beside comparisons, as the earlier split did | It expected a wide interface. A join needs 2 methods of `comparison` and 2 of the deferrals. |
| One shared `Config` in a package of its own | About 100 lines fewer, but each job could still reach every dependency. |
| Return the verdict to the scheduler, and not pass a function | The stall tracker reads the peers' health, which can send pings. They would follow the update of the ledger, so equal traces could no longer show that nothing has changed. |
| Agreements in `repair` | A comparison writes them from its sources' answers, which would all have to be exported. `repair` decides only when the periodic check runs. |

## Checks

- 150 default seeds and 12 on 32 rings have the same sums of trace hashes, and of every other count, with the split and at 216cdb68.
- All 104 mutations of the moved code are detected.

## Code for nodes older than 216cdb68

Little existed, because a new field's zero value is the old behaviour, and releases before aa26e3ce cannot connect.
A type-checked count of the reads and writes of every field and constant of `peer/wire` found none that only an older node sends or reads.
The other sources were the comments, the changes since aa26e3ce, and the journal.

| Code | Decision |
| --- | --- |
| A devnet searched each binary for `trust_local_users` | Deleted, with its test |
| A devnet sent `admin.token` without asking for its proof | Deleted: it uses the commands' client |
| `prune-log fetch` passed a node that answers 404 for its listing | Deleted: that is an error now |
| `network recover` refuses 5 outdated members; the handshake names an old version; `leave` sends no token without a proof | Kept: they refuse |
| `fetch --all` finds a missing lease in `not_voting_reason` | Kept: without it, an audit through such a gateway of aa26e3ce would pass |
| A check repeats proofs without receipts; a head is held at most 3 times | Kept: current nodes need both, and only their comments named the old release |
| A saved counter of 0 shows no restore | Kept: it is a rule of eviction, and those do not change |
| Two absent entries for an eviction, the rank in a voiding's sequence, and old ledgers, tables, manifests and receipts | Kept: they are stored |

That removed 30 lines. No known issue ended, because each of those that name aa26e3ce can still happen.
