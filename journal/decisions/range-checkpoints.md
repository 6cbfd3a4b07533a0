# Range checkpoints

## Problem

An evicted member's disk counts as a copy until it is revoked. Whether a group still had that member's records was inferred from each node's ledger, and every way of losing that memory
raised `possible_loss` until a revocation: an eviction and return of 5 members, two restarts around another eviction, a restart with an empty store. Every cell of an old network is near such departures.

## Design

A complete member saves the key list of a cell, with the evictions that it has resolved. "Whoever stores these keys has the records of those members" never becomes false, and is checked against the store at each use.
So no restart, rollback, pruning or partial restore has to be noticed.

## How a later node knows whom to believe

The starting design had 5 members sign one list. A later node must then know that the signers were the group.

| Option | Threat model | Cost |
| --- | --- | --- |
| Any 5 unrevoked signers near the key | Weaker: the keys of departed members accumulate there, and 5 of them could hide a record | |
| A chain of certificates back to the founders | Weaker: 5 keys of any past group can fork it | Grows with age |
| 3 signers that are in the present group, signed again as the group drifts | Unchanged | About 2,200 calls per eviction (224 cells, 4 requests and 6 deliveries each, calculated), and agreement on one list during writes |
| **3 members of the present group answer for their own checkpoints when asked** | Unchanged | No message until a cell is undecided |

The connection already authenticates such an answer, so the last option needs no signature, no common list and no transfer of one. A member says that its store satisfies its checkpoint and returns its summary, and the asker fetches what it lacks.
One of 3 is honest. A node also believes its own checkpoint, as it believed its own ledger. A newcomer, or a node after an upgrade, creates its own once it is complete.

Signatures would decide one more case: 5 or 6 of a group lose their disks but stay members, and a survivor shows what they had signed. They would not decide `TestKnownBugFiveReplacedMembersNearAnOldEviction`, where only 2 signers remain.

## The model

`TestEveryCheckpointHistory` runs real ledgers through all 66,430 sequences of up to 5 of 9 actions: writes, evictions, returns, joins, restarts, rollbacks and emptied disks. Every member creates a checkpoint whenever the rule allows.
After each prefix, each record in turn is lost on all reachable members together with their ledgers, with and without forged claims by 2 members of the group and all outside it.

| Guard removed | Counterexample |
| --- | --- |
| The creator is complete | An emptied member lists nothing, and covers the eviction. |
| It covers no unresolved former holder | A member that missed the write covers the eviction at once. |
| The store has every listed key | The group loses the record after the repair. |
| Only members of the group count | Displaced members forge claims. |
| 3 claims | 2 members forge theirs. |
| A later incarnation is not covered | The member returns, saves a record, and is evicted again. |

## Storage

One append-only file, with one write and one fsync per departure timeout for all cells that are due. A file per cell would need about 1,300 fsyncs a second in `bench churn`, and rewriting one file 25 GB a day on a target node (both calculated).
Saving and reading a cell of 24,000 keys takes 4.8 ms of CPU. Lists use only the space of uploads. A full node saves the fingerprint alone, which is valid while its keys do not change.

A node without an established member table discards the file, because a network that starts again from its founders reuses incarnations.

## Results

| | Before | After |
| --- | --- | --- |
| 20 processes, one permanent departure, then an outage of 7 | Alarm on 7 nodes, and 14 of 1,000 reads get 503 (K98) | No alarm, and no 503 in 1,000 reads |
| The 3 known issues about repaired evictions | Shown | Regression tests |
| Leaves just after joins, near old evictions | 17 of 100 seeds | 0 of 100 |

Checkpoints cannot decide a cell whose evicted member was never resolved, as after a restart of all members but one. That needs evidence that the others were not rolled back.
That case is K99, and `TestKnownBugRestartWithOneMemberMissing`. Such cases also dominate the random scenarios: 7 to 10 of 315 need a revocation with checkpoints, and 7 did just before them.

## What they replace

| Rule | Result |
| --- | --- |
| Another source's history accounts for an eviction | Deleted. That ends [a wrong 404](../bugs/liar-accounts-for-evictions.md). |
| Splitting a cell by history | Deleted, because coverage is by key. |
| A join's copy resolves evictions | Kept. Without it and the two above, one seed of `TestNewcomersRaiseNoAlarmForOldEvictions` failed. Its faults come 3 s after the evictions, which can be before their checkpoint. |
| The asker's own history | Kept. The first start after an upgrade has no checkpoint, and a new eviction has none for up to a departure timeout. |
| Overflow of former holders | Kept. It is for full nodes that never complete the cell, and so have no checkpoint. |

The rules (`voting` and `cellreport`) had 1,622 lines before, 1,772 with checkpoints and samples, and 1,748 after these deletions.

## Second attempt, after clean stops

Each rule was switched off by itself.

| Rule | Without it | Result |
| --- | --- | --- |
| The digest of a truncated list of evictions | A [request for the whole list](../bugs/truncated-evictions.md) replaces it. | Deleted, 86 lines |
| A join's copy | 2 of the 16 runs of `TestNewcomersRaiseNoAlarmForOldEvictions` keep an alarm. | Kept |
| The asker's history | 19 of 1,000 seeds need a revocation, against 18. Of the scripts about evictions, restarts and upgrades, the 2 that upgrade a network with an old eviction fail. | Kept |
| Evictions that no ledger names | Its mutation gives a wrong verdict in the model. It is what makes a checkpoint necessary. | Kept |
| Overflow | Not tried: it bounds the list of a node that never completes, and so has no checkpoint. | Kept |

A migration could turn a saved history into checkpoints at the first start. It would need the same conditions as the history rule, and so delete almost nothing. A power loss within a departure timeout of a repair would also stall, which it does not now.
A history is in effect a checkpoint whose key list is "this store at that generation", and which costs no write.

`voting` and `cellreport` had 1,848 lines before this work and 1,870 after it, of which 70 are the sealed ledger and about 27 retirement. `cleanstop` adds 224.

[A third attempt](checkpoints-replace-history.md) deleted the history and the copy.

## Why seeds still need the authority

Seeds 1 to 1,000 with the same faults. A seed's class counts the whole network, not one group.

| Code | Seeds with a revocation | With 5 or more destroyed or restarted members |
| --- | --- | --- |
| Before clean stops | 22 | Not counted |
| With clean stops and first seals | 18 | 16 |
| The same, with SIGTERM in place of the crashes of the faults that stop several members | 13 | 12 |

The first difference is within the noise of about 4.5. The last row still has the restarts that follow wiped disks, I/O errors, changed quotas and crashes at a disk operation.
So what remains is almost all [K74](../bugs/k74-undecided-cells.md#after-clean-stops): a member that was never resolved, beside crashes. No checkpoint covers such a member.
