# Joins after an outage left no source of tombstones

- **Found by** a model that did not write the code, on real processes. It was a regression of [the list of missed activations](tombstones-given-up.md#a-table-with-the-later-joiners-passed-for-an-intact-one).
- **Symptom.** Every lease lapsed, one member stayed hung, and 3 newcomers became active during the first round of heartbeats. After the next crash of a group, unwritten keys got 503 for good, although no disk was lost.
- **Cause.** No table was current yet, so every member listed the 3 activations, and the newcomers met no source. Each side then waited for the other.
- **Fix.** An outdated node without a source copies the table of every present member. It stops at a source, if there is one beyond its panel.
  Otherwise it became one, unless 3 members had lost their tables or were listed and had departed (`lifecycle.MissedActivations.IsRepairedBy`, [since corrected](#departed-newcomers-and-emptied-disks)).
  A saved flag tells a lost table from a newcomer's. It is set by a start without the table, and by the adoption of a later own record, which shows a restore.
- **Argument.** The node ends with every tombstone that any present member has. A distant eviction lies behind 8 later activations, all on its list. At most 2 of those members are unavailable and 2 lie, so 4 honest ones know of no loss.
  They lack the tombstone only if every table with it, but for 2, was rolled back or gone before they became active. The rolled-back tables would have been sources without those joins: the limit of [snapshots of one time](outdated-view.md#snapshots-of-one-time).
- **Rejected, by reading.** A newcomer that waits for a source needs a timeout, or one dishonest member stops all joins, and the bug returns after that timeout.
  Not counting a joiner that the node has seen joining fails after a second power loss, and for joiners that are restored too.
- **Tests.** `TestJoinsAfterAnOutageLeaveASourceOfTombstones`, `TestCopyOfEveryTableDoesNotRepairThreeLosses`, `TestRepairNeedsEveryPresentTable`. Each has a mutation.
- **Cost.** One optional field in the heartbeat reply and in the saved state. While no source exists, each outdated node compares its table with every member's, at most once in a heartbeat interval.
  Rule 3 waits until a silent member answers or is evicted. With 3 tables lost before then, only a forced recovery ends the wait.

## A member without a lease passed for a source

- **Found by** the same model, as a lead. No false 404 was obtained from it.
- **Cause.** A table stayed current from the lapse of a lease until the next one, although its member heard of no eviction in between.
- **Fix.** A heartbeat reply offers the tombstones only under a lease. `TestSourceOfTombstonesNeedsALeaseAndACurrentTable` has a mutation.

## Departed newcomers and emptied disks

- **Found by** a model that did not write the fix, on real processes. c80ea2a7 had neither, but it had the false 404 that the saved list ends.
- **Symptom.** The same 503, if the 3 newcomers departed before the silent member answered, or if any 3 members had lost their tables.
- **Cause.** The rule forgot each copy at the end of a poll, and counted every lost table as a missed activation.
- **Fix.** Only listed members count, and only until the node has copied their intact tables. It copies those first, from its first round with a lease on, and saves which it has. A further activation of a member cancels its entry.
- **Argument.** The node still ends with every tombstone of every present member, and it has those of all but 2 listed members. So 4 of the 8 activations behind a distant eviction are still honest, intact and copied.
  The lost tables of other members never showed anything: a node that has missed no activation is a source beside any number of them.
- **Cost.** One optional field in the saved state. If every table with a tombstone is emptied or restored, 3 joins in the first round no longer turn the [resulting 404](outdated-view.md#snapshots-of-one-time) into 503.
  That run has the same disks and messages as the one with 3 emptied disks after a power loss.
- **Not needed.** Continuing past a silent member: the listed members are copied before it.
- **Tests.** 4 cases of `TestJoinsAfterAnOutageLeaveASourceOfTombstones`, `TestCopyDoesNotCoverALaterActivation`. `TestCopyOfEveryTableDoesNotRepairThreeLosses` required the stall with 3 emptied founders; its 3 lost tables are now the listed ones.

## Still open

3 listed members whose intact tables no member has copied still block the repair: they were lost within a round of heartbeats, or they returned with replaced disks. `TestKnownBugUncopiedNewcomersLeaveNoSourceOfTombstones` shows the first.
A restored founder beside emptied newcomers has the same list, and must give 503 (`TestOutdatedTableIsNoSourceOfTombstones`).
Not listing a member that the node has just seen joining would separate most of these runs. It was rejected by reading: a joiner that is restored too sends that record, and one wrong source misleads every member.
