# Sequential reads for records of every size

## Problem

Records of 64 KiB or more stayed in arrival order, so a proof took one seek per record: 0.18 MB per seek and 22 MB/s on a hard disk. Hand-off stayed in extents of 1 MiB.
The goals are 4 MB per seek, at most 3 bytes written per byte uploaded and 0.1 per byte freed, without relying on holes, and a start that takes a small part of 13 s at 8 GB.

## Measurement

`BenchmarkLayout` runs the real store in virtual time on a filesystem that only counts: 150 seeks/s, 150 MB/s, no cache, one metadata seek per fsync, unlink and hole,
and blocks assigned in the order of fsyncs. Records average 195 kB. A *burst* fills the store at 12 MB/s and is proved once it is at rest. A *trickle* fills it at 2.8 records a second,
and is proved 25 times during its second half, rewrites running or not. A challenge is 1/14 of a range and at most 256 MiB. The counts are deterministic, for one seed.

## Candidates

- **Sorted.** Uploads go to shared logs, are sorted when they take 40% of the seek budget, and thin runs are merged per region.
- **Partitioned.** Each write goes straight to the file of its key range, which is preallocated in steps of 8 MiB and split at 64 to 256 MiB. This is a prototype of the data's I/O only,
  without checksums or recovery: `internal/store/partitioned_test.go` in commit 024deb6.

| Store, ranges | Sorted, burst: MB per seek; written | Sorted, trickle: MB per seek (worst); written | Partitioned: MB per seek (worst); written; space |
| --- | --- | --- | --- |
| 0.5 GB, 1 | 26; 2.03 | 2.5 (1.7); 2.92 | 3.9 (3.1); 2.27; +9% |
| 0.5 GB, 32 | 1.2; 2.03 | 0.39 (0.33); 2.83 | 0.37 (0.34); 1.00; +27% |
| 8 GB, 1 | 264; 2.03 | 7.6 (4.4); 2.93 | 12 (11); 2.41; +8% |
| 8 GB, 32 | 17; 2.03 | 1.3 (0.88); 2.81 | 1.9 (1.2); 2.15; +8% |
| 1.1 TB, 1 | | 6.6 (4.8); 2.80 | |
| 1.1 TB, 32 | | 7.8 (5.2); 2.85 | 4.8 (3.8); 1.45; +3% |

The counting filesystem places consecutive outputs next to each other, which flatters the burst column. At 0.5 GB with 32 ranges a whole challenge is 1.1 MB.
The rows for 1.1 TB have 5.6 million records and take 35 minutes each. They predate the last two changes under "Failures", which bind only windows under 80 MiB,
and the prototype there had 14 initial files per range.

## Choice

Sorted, although **partitioned is better for a trickle of large records into one range**, and takes 2.1 seeks per upload against 3.3 to 5.2. It also writes less.

- Partitioned files are sequential only if preallocated. Without that they gave 0.36 to 0.65 MB per seek at 8 GB, because every append is its own extent. With it they waste 8% or more of a small store, against a bound of 3%.
- A challenge that covers part of a file passes over all of it. With 32 ranges at 8 GB it therefore reads 85 MB/s, where the sorted store reaches 142.
- Small uploads would lose their group commit, and a start would have to scan every file. Both need a shared log, which is the sorted design's first half and costs the write that partitioning saves.

## What each part gains

At 8 GB with 32 ranges, with one part switched off at a time.

| Without | Result | With |
| --- | --- | --- |
| Sorting (`arrival_order`) | 0.18 MB per seek, 22 MB/s, 1.03 written | 17 MB, 142 MB/s, 2.03 |
| The footer cache | A start takes 6.0 s | 0.3 s |
| File boundaries at gained ranges, no holes, just after a sort | A return copies 0.20 per byte freed | 0.00 |
| Separate logs for gained ranges, no holes | It copies 0.58, in 13 s | 0.02, in 0.5 s |
| The write budget, trickle | 5.2 MB per seek, 125 MB/s, **19.6 written** | 1.3 MB, 84 MB/s, 2.81 |

## Cost for small records

Alternating runs on an 8-core VM against the commit before this design, as medians. Every `reclaim` run of both builds was void there, by its read latency.

| `fenwick bench` | Before | After |
| --- | --- | --- |
| `reclaim`, 16 + 8 nodes, 100,000 records, 3 runs | 3.79 s | 3.81 s |
| The same with 32 rings, 2 runs | 31 s, 1.8 GB written | 30 s, 2.9 GB |
| `prune`, 150,000 records, 3 runs | 270,000 deletions/s | 272,000 |
| `upload`, 4 KiB, 3 runs | 10,600/s | 10,000 |
| `deep`, 500,000 records, 8 runs | 0.64 s | **0.71 s**, cause not found |
| `deep`, 2,000,000 records, 3 runs | 1.94 s | 1.75 s |

A burst of 500,000 or 5,000,000 records of 1 KiB now writes 2.7 or 3.5 bytes per byte, against 2.2 or 3.2, and a batch of them takes 12 or 11 reads, against 23 or 16.

## Where the goals conflict

**Seeks against writes.** With three writes per byte, a window of n records that has grown by a trickle takes up to about 3 × (2n)^(1/3) seeks: unsorted records, fresh runs and merged runs in equal parts.
That is 41 seeks for 256 MiB, which is within the budget, and 17 for 18 MB, which is not. The write budget wins there, because 20 writes per byte would buy only 50% more speed.

**Both figures oscillate.** For a scaled store with one range, at 12 sizes from 4 to 9.5 GB, the bytes written per byte ranged from 2.69 before a merge to 3.16 after it.
Hand-off also takes a seek per batch of 8 MiB, and ranged from 3.6 to 6.2 MB per seek, with a mean of 4.8. Ending its batches with a segment, and no longer counting that seek twice, raised the worst size from 3.1.
Shares of 35 and 50% in place of 40 and 60% kept hand-off above 4.1, but wrote 2.96 to 3.23. So both goals hold on average, and neither at every moment.

**Freeing without holes.** A return gives back what was handed off, so it unlinks. A join cuts a range anywhere, and every log holds a few of its records. Holes therefore stay, where they work:
on ext4 and XFS both events write under 0.001 per byte freed. Without holes, a join at 8 GB copies 0.3 to 0.8 with one range and 1.9 to 9.9 with 32, and one at 1.1 TB writes 0.4 with one range and 18 with 32.
There it frees 2.5 GB on each of 6 rings, and the figure includes the merges that ran meanwhile.
A return copies at most 0.06, except at 0.5 GB with 32 ranges: 0.14 to 0.20.

## Failures and wrong guesses

- Six joins of seven move a range's end to the midpoint between the node and a present neighbor, so I also ended files at those 13 keys per range. That gave 824 to 3,320 files in place of 271 to 381,
  and a join without holes still wrote 0.6 to 2 per byte freed, because of the logs. Removed.
- Moving only the short extents of the worst range frees nothing without holes until a whole source file is empty. Jobs therefore take whole files.
- Buffers of 8 MiB for every large batch cost `bench reclaim` 2, 21 and 17% more processor time in three pairs of runs. Batches of small records keep 1 MiB, so on a hard disk two of them at once rely on the kernel's readahead.
- A forced sort at 256 MiB of small records split a burst of full-size records into three runs, whose merge raised its writes from 2.03 to 2.86. It now applies only if most of the backlog is small.
- On XFS, `statvfs` lacked 4 MB after a compaction whose footer had extended a preallocated file. The footer is now preallocated too.
- The first migration test passed although a full store had stopped after 2%: its sizes were scaled and the gap that counts as a seek was not. The planner had not waited for its holes.
- **Unused write budget accumulated without limit,** and a start granted the size of the store. On 60 emulated nodes of 400 MB with 32 rings, a trickle after the load then wrote 4.7 bytes per byte.
  A store now keeps at most 1/32 of its size. In the same run the clock ended 7 s after the last deletion. Routine sorts counted as unreclaimed space, and now do not.
- **Sorting at 2 records per window** filled small stores with thin runs whose forced merges wrote 3.4 bytes per byte. A threshold that grew with the number of runs still wrote 3.27. A fixed minimum of 8 gives 2.8.

## Measurements of the chosen layout

These are counts on a modelled hard disk with 150 seeks/s, 150 MB/s and no cache, for records of 195 kB on average. A challenge is 1/14 of a range, and at most 256 MiB.

```
go test ./internal/store -run '^$' -bench Layout -benchtime 1x -store-gb 8    # 1100 takes 35 minutes per case
```

| Store, key ranges | 0.5 GB, 1 | 0.5 GB, 32 | 8 GB, 1 | 8 GB, 32 | 1.1 TB, 1 | 1.1 TB, 32 |
| --- | --- | --- | --- | --- | --- | --- |
| Proofs after a fast load, which writes 2.03 bytes per byte: MB per seek | 26 | 1.2 | over 32 | 17 | | |
| Proofs while 2.8 uploads a second fill the store: MB per seek | 2.5 | 0.4 | 7.6 | 1.3 | 6.6 | 7.8 |
| Bytes written per byte of those uploads | 2.92 | 2.83 | 2.93 | 2.81 | 2.80 | 2.85 |
| Without holes, most bytes copied per byte that a return frees | 0 | 0.20 | 0.03 | 0.02 | 0.06 | 0.04 |
| The same for a join. With holes both are under 0.001 | 3.1 | 9.0 | 0.8 | 9.9 | 0.4 | 18 |
| Disk time of a cold start, at most | 0.4 s | 0.4 s | 0.5 s | 0.9 s | 5.5 s | 22 s |

A small store with many ranges cannot have both 4 MB per seek and 3 bytes written per byte, and keeps the latter. Both vary over the cycle of merges:
hand-off falls to 3.6 MB per seek just before one, and the writes reach 3.2 just after it. The bytes copied at 1.1 TB include concurrent merges.

The next figures are from an 8-core VM with a virtual ext4 disk.

```
go test ./internal/store -run '^$' -bench Deep -benchtime 1x -records 5000000
```

| Records of 1 KiB (one run each) | 500,000 | 5,000,000 |
| --- | --- | --- |
| Heap per record | 55 bytes | 55 bytes |
| Open with a cold page cache | 0.18 s | 2.1 s |
| Bytes written per byte uploaded, with 9% of headers | 2.7 | 3.5 |
| Cold read of 8,192 consecutive keys | 12 ms, 12 reads | 10 ms, 11 reads |
| Removing a fifth, until the space is back | 0.05 s | 0.60 s |

On 32 cores, `-bench 'Put|Read'` gives about 500 MB/s of hand-off batches, 26,000 durable uploads of 4 KiB a second from 64 writers, and 4 GB/s of cached
proof reads on one core. `go test ./internal/store -run Model -seeds 1000` runs the crash and fault model.

## Thresholds at 38d6836

### How records are written

Uploads and scattered repairs go to `arrival` segments by group commit, and hand-off batches to `bulk` segments. Segments are sealed at 8 to 64 MiB.
Small uploads, large uploads, repairs and hand-off each have their own file, so a small upload never waits for a bulk fsync.
So do uploads to ranges gained in the last 3 days, which a returning member is likely to take back.

### How records are read

Proofs and hand-off read in disk order. Proofs [bypass the page cache](../../docs/storage.md#disk-checks) and keep two reads of 3 MiB queued. On a hard disk they pause for uploads, in at most half of the time. Hand-off keeps 3 to 6 MiB requested. On Linux the kernel's readahead is off for segments, because it would read past the end of every run. The first part of a large record prefetches the rest.

### Sorting and merging

Background rewrites turn those segments into `sorted` ones of 32 to 128 MiB, and merge these, so that a challenge takes about one seek per 4 MiB.

- They have a budget of 1.85 bytes per byte stored. A small store with many ranges cannot meet both aims, and accepts more seeks.
- They wait for a pause of 2 s in removals, hand-off, proofs and heavy uploads, but at most for 30 minutes or until 256 MiB of small records are unsorted.
  A running one ends its file within one step of 4 to 16 MiB. While clients use the disk, it rests between steps for as long as a step took.
- They wait while the store has records that are surplus or about to be, unless none has gone for 15 s, and at most for 30 minutes.
- They use at most half of the free space, and none that would stop uploads. With under 8 MiB, the store stays as it is.

### Compaction and reserves

A segment whose dead bytes share too many blocks with live ones is compacted as soon as the node has no surplus left, or once removals pause: within 5 s, or 25 s per 8 MiB of large records that it must copy.
On a full disk this proceeds in steps of 128 KiB, each of which frees the space for the next.

Copies that a running sort has moved count as pending rewrite bytes instead, and go when it ends; that of a removed record is punched at once.

[P6](../../docs/promises.md#p6-pruning-may-be-delayed-never-premature-once-churn-stops-surplus-is-reclaimed-within-30-minutes) and the [benchmarks](../../docs/benchmark-method.md) each require a lower total for their own workloads than the sum of the [worst cases of overhead](../../docs/storage.md#how-space-is-freed).

Each start measures holes and direct reads on the file `filesystem-sample`. ext4 without clusters and XFS free space in all three ways; APFS is untested. On XFS each append allocates its blocks first, so that no speculative ones lie outside the quota. Btrfs keeps an extent until none of it is in use, so there, and wherever a hole is not known to free its block, every segment with a dead block is compacted.
That waits up to 10 minutes while the segment's key range has more surplus, or a joining member will take more of it, unless the unreclaimed bytes reach half of the space left for uploads.
A segment with a damaged or unreadable entry is not rewritten there until that is repaired or read, because its file could not be unlinked.
An append on btrfs can retain one block outside the quota until its file is unlinked.

The eight files `reserve*` are preallocated ballast: 2 to 64 MiB in all, from 32 MiB on btrfs, and at most 1/32 of the capacity. On btrfs they also hold half as much metadata.
When the filesystem or the user's quota runs out of blocks, inodes or metadata space, the node unlinks them one by one to write logs, tombstones and compactions,
and refuses records until they are restored. It also keeps 32 spare descriptors that sockets cannot take.

`tombstones` is rewritten when over half is obsolete, and `footers-1` when it lacks 16 footers and 1/16 of all.

## Budget of rewrites at 7316e22

Rewrites aim at one seek per 4 MiB, within a budget of 1.85 bytes written per byte stored. They yield to other work for up to 30 minutes, and use at most half of the free space.
