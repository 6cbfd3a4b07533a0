# Compaction during a join, without holes

## Problem

On btrfs every segment with a dead block is compacted. A newcomer takes a range over in steps that are further apart than the pause before a compaction,
so each step copied the same segments again. [sequential-layout.md](sequential-layout.md) measured up to 18 bytes written per byte freed.

## Options

| Option | Verdict |
| --- | --- |
| End files where a join will cut | Tried before, and removed: the logs still hold records of every range. |
| A longer pause | Not built. It also delays the last step, whose space is due within 10 s. |
| Compact only half-dead segments until the removals end | Not built. The pruner runs out of surplus after every step, so the store cannot tell the last one. |
| **Tell the store the node's range after the running joins** | Chosen. A segment waits while its key range has a record outside that range, so the last step frees it as soon as before. |

The wait ends after 10 minutes, a third of the reclaim deadline, or when the unreclaimed bytes reach half of the space left for uploads. Those bytes are reported as unreclaimed throughout.
Only a store without holes computes the future range.

## Measurement

`go test ./internal/store -run '^$' -bench SteppedJoin -benchtime 1x`: 8 GB of full-size records, and a newcomer that takes 1/14 of a range on up to 6 rings, in 8 steps per ring, one every 10 s.
The figures are bytes copied per byte freed. They are deterministic counts for one seed.

| Ranges, and how the store was filled | Before | After |
| --- | --- | --- |
| 1, burst | 0.27 | 0.05 |
| 1, trickle | 6.7 | 0.69 |
| 32, burst | 10.1 | 0.84 |
| 32, trickle | 22.0 | 9.3 |

## What remains

Only the first case meets the goal of 0.1. Every segment that holds a removed record is still copied once. In the last case the join frees 107 MB, and the unsorted logs alone may hold 750 MB.
Steps that are over 10 minutes apart gain nothing. Surplus that cannot be proved now delays the space of its segments by up to 10 minutes.
`BenchmarkLayout` removes the whole range within seconds, so at 100 GB with 32 ranges it gives 1.95 before and after. Its case of 18, at 1.1 TB, was not run again.
