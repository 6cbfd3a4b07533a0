# Checkpoints replace the history

## Problem

An aged network needed the authority four times as often as a fresh one: 161 of 2,000 seeds with `-sim.departures 2000`, against 192 of 10,000. Another 17 aged seeds never converged.
Five mechanisms said whether a node had an evicted member's records: its saved history, the history hint, the list of later evictions, the record of a join's copies, and the comparisons since a snapshot. [Checkpoints](range-checkpoints.md) were a sixth.

A dump of the last undecided verdict of 23 aged seeds, with what the simulator had done to each member, showed two causes besides [K74](../bugs/k74-undecided-cells.md):

- Newcomers named 10 to 100 repaired evictions as former holders, because they pulled those tombstones after their first complete cell. Their groups adopted the names, so rule 2 could not hold.
- Only a complete member made a checkpoint, once per departure timeout. So a newcomer had none for its copy, and displaced a member that had one.

## Design

Only a checkpoint exempts an evicted member. One state per retained key, in memory, says whether a checkpoint may be made. It uses the transitions of the voting state, as if the node were in the group.

| Step | Why | Aged seeds with the authority | Failed seeds |
| --- | --- | --- | --- |
| Before | | 23 of about 280 | 2 |
| A copy resolves keys; a pulled tombstone only requires another comparison; a join pulls first; checkpoints within 2 s, or on demand | The two causes | 11 of 290 | 2 |
| [Evictions without witnesses](../bugs/lost-members-stay-active.md#without-its-grantors), and the operator of a6acd1e | The failed seeds | 58 of 1,000 | 2, which the looser operator would have excused |
| Checkpoints precede a take-over, and `synchronized` after an empty disk | Both of those: a power loss within 2 s | 66 of 1,000 other seeds | 2 |
| An incomplete member inherits what 3 claims cover | Both of those: joins displaced the checkpoints of a stalled cell | 66 of those 1,000 | 0 |

Every commit changes what each seed does, and the standard deviation is about 8 in 1,000. So the second row was lucky, and the gain is from 8.1% to about 6.3%. Fresh networks did not change: 55 of 3,000, or 1.8% against 1.9%.
A clean stop also saves the due checkpoints, because 2 of 3,000 fresh seeds stopped within those 2 s and stayed unconfirmed. Without space, a fingerprint used to replace a key list, and the next upload voided it. It now replaces none.

An upgraded ledger's history becomes checkpoints before the node's first message. The earlier guess that this needs all of the history rule was wrong: it takes one line in the ledger and one pass.

## Why seeds still need the authority

| Faulty holders of the undecided cell | Of 3,000 fresh | Of 1,000 aged | Is there evidence? |
| --- | --- | --- | --- |
| A destroyed member, and 5 with those that crashed or lost their disks | 50 | 28 | No. They may have been a write quorum, so 503 is the only truthful answer. |
| The same, with clean stops that stayed unconfirmed | 3 | 0 | The witnesses had it, and dropped it when newcomers enlarged their panels or they were replaced. |
| The same, with returners | 0 | 1 | On their disks. See K74. |
| A destroyed member, and leavers | 2 | 5 | Until the leavers exit |
| No destroyed member: 5 or more leavers, near old departures | 0 | 32 | On the leavers, which are no longer in the group |

The class is the first row that any undecided cell of the seed matches. In 28 of the last 32, members outside the group still named evictions of the tier's last wave, which is 100 evictions among 10 members just before the faults.
With that wave 4 departure timeouts old, as a diagnosis only, 15 of 500 seeds needed the authority, and 3 of them for old departures.

| Option for the leavers | Verdict |
| --- | --- |
| Count the claims of the group that the cell would have with them | Not built. 3 such members could rejoin and be 3 of the group, but the threat model would change. They also prune the listed records before a successor asks. |
| A leave waits while under 3 complete members would stay | Not built. It needs a reservation against concurrent leaves in a network of any size, and a liar could block it. |
| A leaver stays until its groups have resolved it | Not built. In the dumps the cell was undecided while the leavers were present. |

**A newcomer without support** displaced the third checkpoint in aged seed 8100693. 4 of the group had empty disks, and most leases had lapsed. Its copy had 3 claims, but a node without support saves no checkpoint, and it took the cell over all the same. The 2 remaining claims then decided nothing.
A copy that needs checkpoints now fails until the node has support. That only delays a take-over. `TestStalledCellKeepsItsCheckpointsThroughJoins` has the case. A disk that refuses the checkpoint still does not block a join.

**Transient read errors** dropped checkpoints ([since fixed](../bugs/read-error-drops-checkpoints.md)). In aged seed 8400069 at a6ed7d08, 3 members could not read the file once, while 4 restarted and 3 joined. A node loads it once per process.
Resuming the load at each later use did not pass a script, probably because an append for any other cell overwrites the unread rest. Appends would have to wait, for a bounded time because a bad sector lasts. That was not built. `TestKnownBugTransientReadErrorsDropCheckpoints`.

| At a6ed7d08 | Needed the authority | Failed |
| --- | --- | --- |
| 2,000 plain seeds from 8300001 | 32 | 0 |
| 1,000 aged seeds from 8400001 | 45, of which 26 for old departures | That seed, and 4 with a [lost member that stays active](../bugs/lost-members-stay-active.md#without-its-grantors) |

The leavers' class stays open. Each option above either trusts members outside the group, which weakens a proof, or needs a reservation that a panel provides only in a network of under 18.

## Guards

`TestEveryResolutionHistory` adds copies, unseen holders and displacements to the model of checkpoints.

| Guard removed | Counterexample |
| --- | --- |
| A pulled eviction needs another comparison | A holder comes and goes unseen by the member that it displaces, which then covers it without its record. |
| Keys that are not retained stop being resolved | A member is displaced, prunes, and enters again. |
| An interruption ends the resolution | A member loses its records, and lists the rest. |
| Inheritance needs every record of the claimants | A full successor claims an eviction without the record (`TestFullMemberInheritsNoCheckpoint`). |

A failed attempt: with every never-seen eviction unnamed, `TestEveryWriteDuringALapse` gave a wrong verdict. That model lets 5 newcomers join while the whole group is cut off, which confirmation prevents, but an eviction that gossip delivers stays a former holder all the same.
No verdict could rely on a pulled one, because a node did not pull until it was complete.

## What was deleted, and what stays

`voting` and `cellreport` went from 1,859 to 1,781 lines. The first step removed 42 lines of product code in all, and the later ones added about 150 for the new guarantees, mostly in `protocol/checkpoint`.

| Rule | Result |
| --- | --- |
| Saved history as evidence, its 3 witnesses, the history hint, later evictions, the record of copies, comparisons since a snapshot, no pull during a catch-up | Deleted. Every script passed unchanged, except two set-ups that [changed-tests.md](changed-tests.md#with-the-deletion-of-the-history) lists. |
| The tombstone archive | Only its migration remains, for a6acd1e. |
| Evictions that no ledger names | Stays. A holder is evicted, and its whole group is then emptied: `TestEveryCombinationOfFates/empty entrant`. |
| Overflow | Stays. A full node resolves nothing, so no checkpoint shortens its list. Without the suspicion, the holders that it drops count for nobody. |
| The keys that a node has completed since its entry | Stay, for continuous sources, unreadable data and the order of comparisons. They exempt no eviction. |
| The store's generation | No 404 depends on it in this format. It guards an upgraded history, and reports an older store as a loss. |

## Price

A power loss of a whole group within 2 s of a repair now stalls the cell, as one during the departure timeout before it did already. A node near an eviction syncs its checkpoints within 2 s, and no longer once per departure timeout. That cost was not measured by itself.
A group that crashes and loses only its `checkpoints` files now stalls near an old eviction, where its history used to decide.
