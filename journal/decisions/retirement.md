# Retiring old departures

## Problem

A year's tombstones took 544 MB on each node, and a newcomer downloaded 669 MB ([measurements](old-member-table.md)). A tombstone has four jobs:
it refuses its member's old records, names a possible holder for rule 3, tells a returner of its eviction, and corrects an old table. [The manual](../../docs/retirement.md) has the rules that replace it.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| What does a snapshot cover? | Incarnations below a floor. The floor is the snapshot's number in bits 16 to 31 of the incarnation, as the generation is in the high half, so no record gained a field. | The highest serial of each issuer, which was the starting design. It protects only new certificates, and not a returner or an early certificate that starts late. Version 1 has no serial, and a registrar can repeat one. A returner with an old disk also needs an incarnation above all of its forgotten ones, which a floor gives. |
| When is a departure retired? | When two consecutive snapshots omit it. Checkpoints cover the first in between. | At the first: each cell would lack evidence until its next checkpoint. |
| How does rule 3 learn of it? | As one more evicted tenure, the marker. Reports, checkpoints and alarms needed no new field. | A new rule and a report field. |
| What names the marker? | A digest that each node computes from the previous listing, which the snapshot repeats in one bit per entry. | The number: two signers can use one number for different lists. The signer's claim: a gateway that plans the snapshot could then retire a member that the checkpoints never covered. |
| Who checks the checkpoints? | The planning node, by unsigned answers, for all cells. Rule 3 does not rely on that check, so it protects only availability. | Signed reports from 3 members per cell. An older marker for each lagging range: safety would then depend on the signer's judgement of which evictions are near it. |
| What corrects an old table? | A poll. A confirmed retirement is stored as an eviction, so the ledger, the lease and the node's own return need no new case. | The snapshot alone: an empty list would end the network. |
| How does it spread? | As a statement: 8 bytes per tenure, 0.4 to 0.7 MB for 40,000 members. | The paged download of a recovery's snapshot, with 32 bytes per member. |
| A revoked registrar's snapshot | Counts until another signer follows. | Void at once: newcomers would lack the marker, although the tombstones are gone. |

Other options: retiring only leaves misses most volunteers, who are evicted. Expiry by age ignores that a last copy may return after any time.
If every member signed its record again in each era, a snapshot would be one number, but a silent member that cannot be evicted would need a list after all.

## The model

`TestEveryRetirementHistory` visits every state of one cell with a holder that enters twice, a late and forgetful creator of checkpoints, and 3 snapshots: 1.2 million states with an honest signer, and 0.8 million with one that may list nobody.

| Guard removed | Counterexample |
| --- | --- |
| A comparison after the snapshot | The holder enters and is evicted unseen by the creator, which then covers the marker without its record. |
| No omitted member in the group or among the former holders | The omitted holder saves another record after the comparison. |
| Two omissions | The tombstone is dropped, and there is no marker. |
| The previous listing keeps its members | The checkpoint is from when the holder was present. |
| A late tombstone is kept | The creator has the snapshot before the group, which confirms the holder after the checkpoint. |
| No confirmation of an omitted tenure | The holder enters after the checkpoint, and the signer does not know it. |

A wrong guess: the first design had no comparison, because a complete member seemed to know every holder. The model's first run gave the first row, in 8 steps.
The model assumes that a snapshot reaches the group before the next is planned. A lying signer together with the race of the fifth row is not excluded.

## Costs and limits

- One cell that stays incomplete delays retirement everywhere. It already has a critical alarm, and `--force` passes it.
- Each snapshot makes every node compare its cells once, and write their checkpoints.
- A newcomer's first record is refused as retired. It fetches the snapshot, polls its panel and returns at the floor. Its disk has no earlier tenure, so it is unverified, but not suspect.
- The tombstone archive is gone, so a network whose snapshots are overdue grows by 2 kB of memory per departure, and no longer by 24 bytes.
- A recovery still lists every certificate. A retired member may have returned since the last snapshot, and only the lost tables knew.
- [The revival of forgotten members](../bugs/outdated-view.md) and [returners that skip the join](../bugs/returners-with-forgotten-signers.md) end with the second snapshot. Before it, no node has the evidence.

## Results

Of 1,000 random seeds, 16 needed the authority in a fresh network, 45 with old departures and snapshots, and 42 with old departures alone. Letting a member's history account for the marker gave 44, and was not built.
Two aged seeds found a deadlock: an evicted member with an empty disk returned below the floor, and was refused. `table.confirmRetirement` now covers it.

Two later runs [failed](../bugs/lost-members-stay-active.md#under-heavy-churn). `test/faults/turnover.toml` first ran on 100 processes and 32 rings, with 20 writes and 100 reads a second and 5 nodes paused at a time. 75 founders were destroyed or left, and 4 snapshots retired 45 departures without `--force`.
No node had an alarm, and 2,000 unwritten keys got 404, at three points: after the turnover, 7 s after 33 nodes had returned from a minute's outage, and after a clean restart of all.
Nobody was revoked, and all 7 promises held over 17,583 writes, 80,756 reads and 84,819 deletions. The network logs verified the groups of only 9,849 of 77,555 deletions. All 3 notaries were among the departed founders; whether that is the whole cause was not examined.
