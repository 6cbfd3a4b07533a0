# K137: a blocked cell failed `/readyz`, and an alarm advised to write off a slow member

**Found by** a model that did not write the code, which traced the [run on 1,000 nodes](../decisions/full-size-baseline.md).

## Readiness

- **Symptom.** With 4 members of one group down, a restarted node gave receipts in all other cells, but answered 503 to `/readyz`. A load balancer dropped it, and a rolling upgrade stopped.
- **Cause.** Readiness was the status's `voting`, which is false while any cell catches up.
- **Fix.** The node keeps the result of each cell's latest comparison. A cell is blocked if that has failed, and 3 of its possible holders still do not answer pings. A node is ready if it votes somewhere, and only blocked cells are catching up. The status then has `catch_up_blocked`, and names the members in `awaited_members`.
  A member that responds without being a source, as during its own start, blocks nothing, so a rolling upgrade still waits for that cell.
- **Rejected.** Setting `voting` itself. The checker and `devnet` take it for "votes in every cell", and would stop waiting while the rest of a network is still starting.
- **Cost.** No vote changes. A ready node is unready again from the return of those members until it has compared the cell.
- **Tests.** `TestOneBlockedCellLeavesANodeReady` is the former expected failure. It asserts `Status.IsReady`, which `/readyz` now uses, and has one more control. `TestCellWithResponsiveSourcesKeepsANodeUnready` has a mutation.

## The advice to accept a loss

- **Symptom.** `possible_loss` named `revoke --accept-loss` for a member on a saturated machine, which was back 20 s later.
- **Fix.** Until each evicted member's record is a departure timeout old, the alarm says that the member may only be slow, and names no command. The alarm itself is as early as before.
- **Cost.** The log has only the first text, so the command is in the status alone.
- **Test.** `TestAlarmAdvisesNoLossOfARecentlyEvictedMember`.

## `few_copies` outlasted an outage

- **Symptom.** After the restart of 330 of 1,100 nodes, 650 nodes kept the warning for 150 s after nearly all copies were back.
- **Cause.** They had probed the restarted neighbours during their catch-ups. The outage had emptied the bucket of follow-ups, so those reports were replaced at 5 probes a round.
- **Fix.** A neighbour whose report lacks a degraded cell is probed again after 4 rounds, outside the bucket. The interval doubles with each equal report, so members that stay full cost almost nothing.
- **Test.** `TestFewCopiesClearSoonAfterAnOutage`: 16 rounds of 5 s in place of 59.
