# Splitting the large services by job

## `membership.Service`

At ba6b1309, `Service` had 213 methods and 48 fields. One field, `leaseState`, had 15 more, which belonged to five different jobs.
Eight helper types pointed back to the whole `Service`, so any method could read any state. At a6acd1e it had 169 methods and 38 fields.

Since b3f56654 and 16a68b7b, `Service` has 5 methods, and its fields only refer to its parts. `assembleService` connects them, and no job refers to `Service`.

### Types

*Fields* is a type's own state. *Uses* counts the other jobs, stores and shared states that it names.

| Job | Type | Methods before | Methods | Fields | Uses |
| --- | --- | --- | --- | --- | --- |
| Assembly and dispatch | `Service` | 213 | 5 | 1 | 27 |
| Identity, clock, client and locks | `nodeContext` | | 9 | 14 | 0 |
| Table queries | `memberDirectory` | | 31 | 5 | 1 |
| Verifying and storing records | `recordMerger` | | 8 | 1 | 13 |
| The node's own record | `ownRecordWriter` | | 14 | 2 | 7 |
| Loading and saving | `statePersister` | | 8 | 0 | 11 |
| Views | `viewBuilder` | | 13 | 7 | 4 |
| The current `LocalState` | `localStatePublisher` | | 8 | 4 | 1 |
| Voting ledger and deferrals | `ledgerUpdater` | | 13 | 3 | 2 |
| Gossip | `gossiper` | 8 | 12 | 7 | 1 |
| Table exchange | `tableExchanger` | | 12 | 3 | 8 |
| Old tombstones | `tombstonePuller` | | 4 | 1 | 5 |
| Probes | `memberProber` | | 9 | 0 | 6 |
| Heartbeats | `heartbeater` | 9 | 11 | 8 | 12 |
| The node's lease | `leaseHolder` | | 15 | 4 | 8 |
| Grants to others | `leaseGrantor` | | 15 | 5 | 6 |
| Collecting evictions | `evictionCollector` | 3 | 7 | 2 | 6 |
| Votes on evictions and exits | `evictionVoter` | | 9 | 3 | 8 |
| Disputed evictions | `disputeResolver` | | 11 | 2 | 5 |
| Activation | `activator` | | 8 | 1 | 3 |
| Confirmation | `confirmer` | | 6 | 0 | 6 |
| Revocation and hand-over | `revocationHandler` | | 8 | 2 | 6 |
| Retirement | `retirer` | 11 | 11 | 4 | 6 |
| Clean stops | `Sealer` | 12 | 12 | 7 | 6 |
| Generations | `generationSwitcher` | | 4 | 1 | 15 |
| Answers after a recovery | `answerPoller` | | 1 | 0 | 4 |
| Alarms and process reports | `statusReporter` | | 5 | 0 | 7 |

Three sub-packages need no job: `membertable` (788 lines), `memberview` (832) and `statefile` (567). The package itself went from 8,075 lines in 65 files to 6,607 in 49.

Four duplicates went: the answer to a comparison of tombstones, the walk over absent successors, the atomic replacement of a state file, and `findPanel(x, 1)` beside `ListPanel`.

### What is still coupled

- **The jobs share one mutex.** A `LocalState` and a saved state each need a consistent table, lease and ledger.
- **The references have cycles.** A merged record can end the lease, which changes the node's own record, which is stored like any other.
- **Jobs still read each other's fields, and some write them.** A change of generation resets eight jobs, and the voter appends to the grantor's votes. Only the sub-packages have a boundary that the compiler checks.

Two locks changed. The map of running exchanges left the gossiper's mutex for one of its own; no critical section used both it and the queues.
A comparison of tombstones by position takes the read lock once, and not for each of its at most 64 positions.

### Rejected

| Option | Why |
| --- | --- |
| A mutex for each job | It changes which states are visible together, so equal traces would no longer show that the change is safe. |
| A package for each job | The cycles would need an interface with one implementation on each back edge. |
| Events or callbacks from the merger | They hide the order of the updates within one critical section. |
| A forwarding method for each exported one | They would only repeat the signatures. `Service` embeds the jobs that have exported methods, so it also inherits their unexported ones. |
| One commit for each job | Each step needs temporary interfaces to the rest, and conflicts with concurrent changes. A script made the first commit, and was rerun on each new base. |
| `Snapshot` for `Standing`, as in the design review | It has two other meanings by now. A later commit renamed `Standing` to `LocalState`, and `prune.Guard` to `AuditRegistry`. |

### Checks

- The sums of the simulator's trace hashes are equal at ba6b1309 and 16a68b7b, for 300 default seeds, 15 with the default ring count, 4 wide and 4 aged. One default seed fails at both; at 7761296a that is seed 219, on availability.
- The tests of the package pass, also with `-race -short`.
- 171 mutations edit these packages, and 167 were detected at once. Two no longer compiled after the renames, and are detected since 7761296a.
  Two survived at ba6b1309 too. `statements/outdated node takes a lease` is detected since its test also delivers grants to the node. `confirmation/retries block evictions` was not examined.

### Lines of rules

These are all lines of non-test Go, as in the design review. That reported 7,925 for a6acd1e; this count gives 7,917.

| Package | a6acd1e | ba6b1309 | 16a68b7b |
| --- | --- | --- | --- |
| `membership`, with its sub-packages | 5,638 | 8,075 | 8,794 |
| `voting` | 1,622 | 1,620 | 1,620 |
| `lease` | 513 | 654 | 654 |
| `lifecycle` | 144 | 174 | 174 |
| **The review's four** | **7,917** | **10,523** | **11,242** |
| With the newer `cleanstop`, `retirement` and `revocation` | 7,917 | 11,346 | 12,065 |

The rules have grown by 42% in the review's four packages. The split itself added 719 lines, mostly declarations, imports, comments and the assembly, and removed no rule.

### Packages for the jobs that talk to peers

A package for each job had failed on the cycles. But many jobs only send requests and hand over results, and need the mutex for nothing else. Since f720324c they are packages:

| Package | Job | It reaches the node through |
| --- | --- | --- |
| `memberrpc` | Shared requests and their pacing | Nothing |
| `gossip` | Announcements, offers and batches | `Node` |
| `exchange` | Table exchanges | `Table`, `Node` |
| `catchup` | The panel's tables, old tombstones and missed activations | `Table`, `Node`, `Progress` |
| `probe` | Dials of absent members and joiners | `Table`, `Node` |
| `recovery` | Snapshots and answers | `Node` |
| `revoked` | The hand-over's view, and allowances | `Table`, `Node` |

None can take the mutex or write a `LocalState`. The changes that `catchup` causes stay in `membership` as its `Progress`, because each checks and writes under one lock.
The handler of pushed records stays too, because it gives confirmations. The package went from 8,164 lines to 6,213, before the state store moved out as well.
The sums of the trace hashes are equal at 216cdb68 and after the move, for 60 default seeds, 3 on 32 rings, 2 wide and 2 aged.

## `replication.Service`

At aa26e3ce it had 154 methods and about 35 fields, in a package of 8,634 lines. Since 72fe28f8 it only assembles these types, none of which refers to it:

| Package | Types | Job |
| --- | --- | --- |
| `summary` | `Batcher` | Requests for summaries |
| `replica` | `Server`, `GatedStore`, `UnfetchableSet` | A holder's answers to reads and writes |
| `coordinator` | `Reader`, `Writer`, `Relay`, `HintSender` | An entry node's requests, forwarding, and the parts of large records |
| `replication` | `comparisonService`, `SummaryServer`, `deferralService`, `Intake`, `Joiner`, `Replacer`, `HandOver`, `maintainer`, `alarmSet` | Comparisons, repairs, joins, damaged copies and the hand-over of a revoked node |

Each package imports only those above it. The one back edge, from a refused receipt to the end of a suspension, is a callback.
The service's one mutex protected hints, refused keys and alarms, which no critical section used together. Each now has its own.

The sums of the trace hashes of 40 seeds are equal before and after. Joins stay beside comparisons, because a copy is a comparison with a plan, and an interface between them would repeat most of `comparison`.
