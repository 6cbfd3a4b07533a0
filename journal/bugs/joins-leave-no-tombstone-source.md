# Joins after an outage left no source of tombstones

- **Found by** a model that did not write the code, on real processes. It was a regression of [the list of missed activations](tombstones-given-up.md#a-table-with-the-later-joiners-passed-for-an-intact-one).
- **Symptom.** Every lease lapsed, one member stayed hung, and 3 newcomers became active during the first round of heartbeats. After the next crash of a group, unwritten keys got 503 for good, although no disk was lost.
- **Cause.** No table was current yet, so every member listed the 3 activations, and the newcomers met no source. Each side then waited for the other.
- **Fix.** An outdated node without a source copies the table of every present member. It stops at a source, if there is one beyond its panel.
  Otherwise it becomes one, unless 3 members have lost their tables or are listed and have departed (`lifecycle.MissedActivations.IsRepairedBy`).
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

## Still open

A model that did not write the fix found two remainders on real processes. c80ea2a7 has neither, but it had the false 404 that the saved list ends, so the list stays.

- If the 3 newcomers leave or are evicted before the silent member answers, their entries count as unavailable for good. After the next crash of a group, unwritten keys get 503 without an alarm (4 of 4 runs). Its proposal, untried: do not count a member whose intact table was copied after it was listed. `TestKnownBugDepartedNewcomersLeaveNoSourceOfTombstones` shows it.
- With 14 members emptied, 6 restored and 3 joining while the only intact one is paused, that one returns as outdated, and finds 3 lost tables (3 of 3 runs). This has no test.
