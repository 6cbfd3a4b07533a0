# A leave or eviction that a power loss undoes

## Problem

A node announced a leave or a step back first, and saved it afterwards. The [independent check](independent-check.md) turned that into a wrong 404, in 4 of 4 runs of `TestForgottenLeaversGiveNoAbsentVote`:

1. Three members of a group announce their leaves while their saves hang. Their successors complete the cell.
2. A partition separates the successors and 2 old members from the rest, which lose power and forget the leaves.
3. The other 5 old members save a record. The 3 successors and 2 old members vote absent.

## Options

- **Confirm the successors' entry**, as for a newcomer. Not built: it costs a round of messages and saves for each departure, and the leaver's own disk is enough. A node that knows of its leave gives no receipt.
- **Save the record before it enters the table.** Chosen. Any message can carry a record of the table, so delaying only the announcement would not do. The publication holds the lock of the saves, or a rewrite of the table could drop the record in between.

It costs one fsync, which a leave already had. A leave now fails if the table cannot be saved; such a node could not have logged a deletion either, and is evicted once it stops.

## Evictions

The same script then failed with 3 evictions, in 2 of 2 runs. The signers save their votes, but everyone saved the resulting record up to a second later, and the evicted members restart without it.
The safety argument assumes that a source keeps the view in which it answered. So a source now saves its evictions and revocations before its answer counts. A node that cannot save them still lists its records.

Saving every change before an answer would be one rule for all three cases, but would put an fsync into each comparison of a join wave. This rule costs one for each eviction, on the nodes that are asked before their own next save. I did not measure either.
