# Two checks that blamed a node for a fault

## A duplicate that is destroyed before the older copy is discarded

`logged-first` failed in 3 of 200,800 [seeds](seed-campaigns.md). In each, a fault destroyed the newer of two copies:

| Seed | Second copy | Fault |
| --- | --- | --- |
| 91029456 | The output of a sort | Unlinked between the write of the input's tombstones and their fsync |
| 92033657 | Two concurrent writes of one record | Truncated in the same window |
| 92009845 | Not traced | Truncated while the node was stopped, after a kill that kept the page cache |

The store now checks the path of a sort's output once more before it writes those tombstones. That would have saved none of the three: a tombstone that is written cannot be taken back, and a file can always be lost just after its last check.

The check inspected a disk after each fault, found the record still there, and charged its disappearance to the node. It now also counts the intact, synced copies without a tombstone before and after the fault.
If the fault has destroyed one, the next disappearance of that record counts as part of the fault. The excuse is used once, ends at the next convergence, and ends at a restart unless the tombstone is written already, because recovery can see which copy is intact.

Excusing every record of a damaged file would have been simpler, but would also excuse a store that discards a copy whose duplicate was dead or unsynced.
Two mutations show that this still fails, with a file fault forced into every round: a sort that skips the fsync of its directory fails at seed 3, and concurrent writes that discard both copies at seed 1.

## The damaged last copy of a failed write

In seed 93001909, one node kept a damaged record that no other member had, and whose write had never been acknowledged. `convergence` required that no copy is damaged.
Nobody can repair that copy, and the node cannot know that the record was never saved, so P4 forbids its deletion. The check now allows as many damaged copies on a node as there are such records. A saved record, or one with an intact copy anywhere, is not among them.

By reading, such a copy also keeps its node from finishing a leave. The check does not excuse that.
