# Placement

## Problem

Each key needs a close group that every node computes identically, also for clustered positions, and the pruner and the
reconciler need to work on ranges with one group, never on single keys.

## Metric

The design study's model at 40,000 nodes gave these ratios of the fullest node to the mean (not measured again here):

| Metric and positions | Fullest / mean | Ranges per node |
| --- | --- | --- |
| XOR, random | 2.79 | 7.9 |
| Ring, random | 2.29 | 1.0 |
| XOR, assigned | 1.40 | 1.0 |
| Ring, assigned | 1.24 | 1.0 |

Ring distance with assigned positions it is.

## Choosing a position

The study samples 512 points, which favours wide gaps, and scores the neighbourhood. The authority has the whole table, so it
can score every gap in O(13 n). Without the sampling there is no bias towards wide gaps, and the neighbourhood score alone
could split a tiny gap in a wide neighbourhood. The score is therefore the gap's width times the neighbourhood's.

Measured with `TestChoosePositionBalancesChurn`, 400 members:

| Churn | Fullest / mean |
| --- | --- |
| One leave, one join, 1,200 times | 1.000 |
| 20% leave, then 20% join, 15 times | 1.118 |

The first version of the test used the first row. It could hardly fail: the newcomer lands exactly in the gap just vacated.

## Cells

Options:

1. Precompute all cell boundaries for each table. O(n) work and memory per membership event, of which a node needs about 15 boundaries.
2. Compute the end of the cell that starts at a key, on demand. A group is a window of the ring, and it moves when the key passes the
   midpoint between its first member and the next one after its last.

Option 2 is built. It also made reach (see `take-over.md`) cheap: the ends of reaches are just further candidate boundaries.
With reach, a node's responsibility need not be contiguous while a neighbour joins, so all code works on sets of ranges.

Ranges are inclusive and never wrap; the cell that crosses zero is two cells. Half-open wrapping ranges need special cases for
empty, full and wrapped in every operation, and the store's index would need them too.

`TestCellsMatchNaivePlacement` compares cells and responsibilities with a sort by `math/big` distance, on uniform positions,
multiples of 2^251 (exact ties), a cluster 40 values wide, and a cluster around zero.
