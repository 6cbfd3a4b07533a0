# Joins after an outage left no source of tombstones

- **Found by** a model that did not write the code, on real processes. It was a regression of [the list of missed activations](tombstones-given-up.md#a-table-with-the-later-joiners-passed-for-an-intact-one).
- **Symptom.** Every lease lapsed, one member stayed hung, and 3 newcomers became active during the first round of heartbeats. After the next crash of a group, unwritten keys got 503 for good, although no disk was lost.
- **Cause.** No table was current yet, so every member listed the 3 activations, and the newcomers met no source. Each side then waited for the other.
- **Fix.** An outdated node without a source copies the table of every present member. It stops at a source, if there is one beyond its panel.
  Otherwise it becomes one, unless 3 members have lost their tables, or are listed and have departed [before their copy](#departed-newcomers-and-emptied-disks) (`lifecycle.MissedActivations.IsRepairedBy`).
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
- **Cause.** The rule forgot each copy at the end of a poll, and counts every lost table as a missed activation.
- **Fix, for the first.** A listed member that has departed counts only if the node never copied its intact table. It copies those first, from its first round with a lease on, and saves which it has. A further activation of a member cancels its entry.
- **Argument.** The node still ends with every tombstone of every present member, and it has those of all but 2 listed members. So 4 of the 8 activations behind a distant eviction are still honest, intact and copied.
- **Cost.** One optional field in the saved state. Newcomers that depart after their copy now give the same answer as newcomers that stay. That is 404 in the limit of [snapshots of one time](outdated-view.md#snapshots-of-one-time), with at most 2 known losses, where the stall had given 503.
- **Not needed.** Continuing past a silent member: the listed members are copied before it.
- **Tests.** 2 cases of `TestJoinsAfterAnOutageLeaveASourceOfTombstones`, `TestCopyDoesNotCoverALaterActivation`, and `missedactivations_test.go`, which detects 5 edits that the earlier tests passed.

## The fix for emptied disks gave a false 404, and was undone

- **Found by** a model that did not write that fix, bc587d94, on real processes.
- **Symptom.** A holder is evicted with the last copy, its group is emptied, and 8 other founders are restored from before its join. The only intact one hangs, and is lost. With 3 joins in the first round, 702b80dc gave 503, and bc587d94 gave 404 (2 of 2 runs).
- **Cause.** Only the lost tables of listed members counted. The argument was that the same tables are sources without the joins, but that is [a bug too](outdated-tables-hide-an-evicted-holder.md). The commit also inverted the two test cases that guarded against it.
- **Fix.** The lost table of every present member counts again. Those cases of `TestCopyOfEveryTableDoesNotRepairThreeLosses` and `TestRepairNeedsEveryPresentTable` are restored.
- **Test.** `TestFirstRoundJoinsBesideAnEmptiedGroupHideNoRecord`, with a mutation.
- **On real processes.** Each of the finder's cases that 702b80dc answered with 503 gives 503 again.
- **Cost.** The stall below.

## Still open

3 or more emptied disks beside outdated tables block the repair, as at 702b80dc (`TestKnownBugEmptiedDisksLeaveNoSourceOfTombstones`). That run has the same disks and messages as the one with the 404.

3 listed members whose intact tables no member has copied still block the repair: they were lost within a round of heartbeats, or they returned with replaced disks. `TestKnownBugUncopiedNewcomersLeaveNoSourceOfTombstones` shows the first.
A restored founder beside emptied newcomers has the same list, and must give 503 (`TestOutdatedTableIsNoSourceOfTombstones`).
Not listing a member that the node has just seen joining would separate most of these runs. It was rejected by reading: a joiner that is restored too sends that record, and one wrong source misleads every member.
