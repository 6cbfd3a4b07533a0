# A table counted as current without the tombstones

- **Found by** the model that fixed K107, by reading. The third case was found during this fix. All are reproduced in the simulator only.
- **Symptom.** A group loses its disks, or is restored from old backups, while the last copy of a record is on an evicted member. It votes the record absent by rule 3.

| Cause | Fix | Test |
| --- | --- | --- |
| A node gave up on a panel member that supplied nothing for a departure timeout. | It waits until that member supplies its table or departs. | `TestRestoredMembersWaitForTombstonesWithoutATimeout` |
| A pull counted as complete although it had dropped an eviction whose signers have left, and which under 3 of the panel have. | Such a pull is incomplete. | `TestEmptiedMembersWaitForAnUnconfirmedEviction` |
| The panel members that answered had lost their tables too, and agreed on an empty list. | `MayLackTombstones` holds from a start without a table until the node has all tombstones of a member without it. Heartbeat replies and the saved state have that flag. | `TestEmptiedPanelsWaitForAnIntactTable` |

Each test got the absent vote without its fix, and has a mutation.

**Rejected, by reading.** Giving up once a quorum of the panel is copied: emptied members form that quorum. Storing an eviction on the word of one member: a liar could then evict any member that the table lacks.

**Cost.** Only rule 3 waits, so these matter only where 5 of a group are suspect at once. Each gives 503 for missing keys, without a `possible_loss` alarm.

- A dishonest member can withhold rule 3 wherever a member whose panel it is on is a source. Before, it could do so only where it was a source itself.
- An eviction that stays with 1 or 2 panel members blocks it until that member returns or is revoked. The log names the position.
- If every member with the tombstones is destroyed before another has copied them, the flag stays until a forced recovery.

A node that waits repeats its copy once in each lease duration. The heartbeat reply and version 5 of the saved state each gain an optional field, which aa26e3ce skips. A node of that release always passes for one without the flag.

## An outdated table passed for a source

- **Symptom.** A member that was restored from before the holder joined has an established table, and so has a founder at its first start, however late. Emptied members took its empty list for all tombstones, and gave 404. Both are reproduced in the simulator only.
- **Fix.** A member is a source only while its table is current. One that finds 3 unknown active members before then has missed history, and needs a source itself.
  An eviction is distant only behind 14 active members, of which at least 8 became active after the holder had the record.
- **Tried.** One unknown member as the limit. In seed 25, a dishonest member announced itself as active during a restart of the whole network, and no source was left.
- **Cost.** 3 dishonest members can still do that, and so withhold rule 3 until a forced recovery.
- **Tests.** `TestOutdatedTableIsNoSourceOfTombstones`, `TestMemberThatMissedAJoinIsNoSourceOfTombstones`.

## A table with the later joiners passed for an intact one

- **Found by** the model that made the fix above. A reviewer, also a model, added three leads, and all were real.
- **Causes.** Only unknown members counted as missed, so known joiners and returners did not. The count was not saved, and did not run during a lapse of the lease.
  And it could distrust every table: after a power loss in a wave of joins, each lacks the activations of the others.
- **Fix.** `lifecycle.MissedActivations` lists every activation that a node learns of without a lease or a current table, and is saved. With 3 entries the table is outdated, as before.
  A source still repairs it. Without one, the node copies the table of each listed member that still has the table of its own activation, until 2 entries remain.
- **Argument.** An eviction is distant only behind 8 members that became active after the holder had the record. A table without the holder has missed all 8, so it lists them.
  At most 2 stay on the list and 2 lie, so the node has copied an honest table from after the holder's join. A member does not vouch if it has lost its table, has learned its own activation from others, or became active with an outdated table.
- **Tests.** `TestTableWithTheLaterJoinersIsNoSourceOfTombstones`, `TestTableWithoutTheLaterReturnsIsNoSourceOfTombstones`, `TestMissedActivationsSurviveARestart`, `TestPowerLossDuringActivationsLeavesASourceOfTombstones`. Each has a mutation.
- **Cost.** One optional field in the heartbeat reply and in the saved state. More restarted nodes wait for a source, usually for one round of heartbeats, and only rule 3 waits with them.
- **What no table shows.** If the joiners are restored too, and become active again after the restored table is current, nothing was missed. That is the limit of [snapshots of one time](outdated-view.md#snapshots-of-one-time).
