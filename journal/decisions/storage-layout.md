# Segment layout: key order freed by range, against arrival order with compaction

[sequential-layout.md](sequential-layout.md) replaces the policy for large records and hand-off. The benchmark below is that of edc7aa7.

## Problem

Pruning proves and removes contiguous key ranges, but uploads arrive in random key order. Every freed byte is read 7 or 8 times for proofs,
a hard disk does 150 seeks a second, and a hole costs about 130 µs whatever its size. The layout decides whether a range is a few extents or thousands.

## Options

Both are built. `Options.ArrivalOrder` selects the first.

- **Arrival order.** Segments of 32 MiB stay as written. Whole dead blocks are punched, and a segment with over 1/32 of dead remainders is compacted.
- **Key order.** Small uploads go to 8 MiB arrival segments, which are sorted in the background and merged eight at a time. Dense batches from
  hand-off are written once. Records of 64 KiB or more are never moved in either layout.

`BenchmarkLayout` uploads records of mixed sizes, reads the lowest 8,192 keys with a cold cache, and prunes the lowest third. It sorts after every
segment, which is the worst case for key order. Byte and read counts repeat between runs. Times are ranges over the runs (at least two each at 65,000 records, one at
500,000) on a shared machine with a load average of 40 to 100, so only large ratios mean anything.

| | Key order, 65,000 | Arrival, 65,000 | Key order, 500,000 | Arrival, 500,000 |
| --- | --- | --- | --- | --- |
| Bytes written per byte uploaded | 2.54 | 1.02 | 3.41 | 1.02 |
| Read calls for one proof batch | 77 | 3,912 | 82 | 7,471 |
| Cold proof batch | 60-194 ms | 472-837 ms | 51 ms | 1,312 ms |
| Bytes written per byte pruned, one step | 0.00002 | 1.68 | 0.00003 | 1.61 |
| Time until the space is back, one step | 0.07-0.14 s | 1.0-1.2 s | 0.35 s | 7.9 s |
| Bytes written per byte pruned, four steps | 0.00002 | 7.82 | | |
| Time, four steps | 0.11-0.26 s | 3.7-4.8 s | | |
| Quota full but for 1 MiB: written per byte pruned | 0.00002 | 1.66 | | |
| Quota full but for 1 MiB: time | 0.07-0.14 s | 1.1-1.3 s | | |

The read calls in key order are mostly consecutive 512 KiB pieces of a few runs. In arrival order they are scattered: at 150 seeks a second, 7,471 of them would be up to 50 s,
nearly the lifetime of a proof (computed, not measured on a hard disk). Both layouts read 2.1 to 2.6 device bytes per proved byte, because this disk reads ahead 8 MiB.

## Choice

Key order. It pays 1.5 to 2.4 extra writes per uploaded small byte, once, at a time of its choosing. Arrival order pays on the critical path, and again at every step:
a third pruned in four steps costs 2.6 writes per stored byte, which already exceeds the sorting, and a gradual take-over has more steps than that.
Arrival order wins only on a node that never prunes.

In `fenwick bench reclaim` with 16 nodes, 8 newcomers and 100,000 records, the stores wrote 1,266 MB to move 1,154 MB while uploads went on. Of that, 37 MB
was compaction, and the ranges took 1,033 holes. The median commit took 1.2 ms and the median set of holes in a segment 1.9 ms.

## Wrong guesses

- I expected arrival order to be stuck on a full disk. It is not, once a compaction moves a segment's lowest offsets first and punches them before the next step.
  That came from key order's own need: moving arrival segments in key order frees nothing until the end. Both layouts now use it when space is short.
- The first comparison showed arrival order with 142 reads and no compaction. `Put` sorted each batch of 500, which made every batch a sorted run. Real uploads come singly,
  so that mode now keeps the given order.
- I expected the 200 ms pause before a compaction to be the store's share of the tail. The larger share was the wait for the background budget, a median of 440 ms per compaction
  at the weight of maintenance. Compaction frees space, so it should rank with audits.

## Known cost

A sort plans by the quota. On a real ext4 of 400 MB with a larger quota, a sort ran into ENOSPC halfway and held 40 MB of dead copies while uploads were refused.
Compaction returned them. The full store then opened, served all 111,698 records, freed a third in 0.31 s and took writes again.
