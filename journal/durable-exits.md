# A leave that a power loss undoes

## Problem

A node announced a leave or a step back first, and saved it afterwards. The [independent check](independent-check.md) turned that into a wrong 404, in 4 of 4 runs of `TestForgottenLeaversGiveNoAbsentVote`:

1. Three members of a group announce their leaves while their saves hang. Their successors complete the cell.
2. A partition separates the successors and 2 old members from the rest, which lose power and forget the leaves.
3. The other 5 old members save a record. The 3 successors and 2 old members vote absent.

## Options

- **Confirm the successors' entry**, as for a newcomer. Not built: it costs a round of messages and saves for each departure, and the leaver's own disk is enough. A node that knows of its leave gives no receipt.
- **Save the record before it enters the table.** Chosen. Any message can carry a record of the table, so delaying only the announcement would not do. The publication holds the lock of the saves, or a rewrite of the table could drop the record in between.

It costs one fsync, which a leave already had. A leave now fails if the table cannot be saved; such a node could not have logged a deletion either, and is evicted once it stops.
