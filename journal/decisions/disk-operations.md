# The disk's part in a join wave

## Problem

`fenwick bench reclaim` took 3.4 times its roofline, and [join-wave-cpu.md](join-wave-cpu.md) blamed the processors alone. But with a load limit of 2.5, 3 or 4 runnable threads per core
the machine used the same 20 to 22 cores, and a replica write took 20 to 40 ms at the median. Something else was saturated.

## What the disk does

`/sys/block/vda/stat` showed a request in flight during 98 to 100% of every wave. The virtual disk handles requests one after the other, so their costs add. On the shared machine, 16 threads and 1.6 GB, two runs:

| Work | Seconds |
| --- | --- |
| Writes of 1 MiB, with an fsync per 8 MiB | 0.90, 0.84 |
| With an fsync per 2 MiB | 0.97, 1.00 |
| Writes of 20 KB, with an fsync per 2 MiB | 1.85, 1.63 |
| Direct I/O of 2 MiB, from small / huge pages | 1.77, 1.57 / 0.92, 0.82 |
| Holes of 8 MiB / 1 MiB / unlinks, each with its discards | 0.36, 0.39 / 0.40, 0.52 / 0.37, 0.43 |
| Writes and holes at the same time | 1.31, 1.56 |

- **Freeing costs 40% of writing** here, and the roofline leaves it out. The benchmark now reports it as `disk_free_seconds`: 0.44 to 0.51 s on the dedicated machine, beside a roofline of 1.2 to 1.3 s.
- **The uploads are not free either.** A wave had 36,600 write requests with them and 14,800 without, and took 3.6 and 3.2 s, in one run each.
- **Direct I/O**, which was second on my list of next steps, gains nothing.

A program that does only the wave's disk work took 2.34 s for the hand-off's writes, 3.03 s with the holes, and 4.95 s with 3,500 small durable appends a second on 46 files.
That is one run on the shared machine, whose roofline was 1.6 to 2.0 s and whose real waves took 3.3 to 4.5 s, so it overstates the cost. It does show that twice the roofline leaves no room on such a disk.

## Zeros ahead of small uploads

An fsync of a file that has grown must write its size and extents. After a small append that grows its file, the store now writes up to 64 KiB of zeros, and the next appends overwrite them.
Recovery already cut off a tail without entries, so the format is unchanged. 200 appends of 4,500 bytes on a loop device, two runs:

| ext4 | Zeros | ms per append | Write requests | Flushes | KB |
| --- | --- | --- | --- | --- | --- |
| With a journal | No | 7.2, 6.9 | 3.0 | 2.0 | 32, 28 |
| | Yes | **3.0, 2.8** | 2.1 | 1.1 | 14 |
| Without | No | 3.9, 3.7 | 3.0, 4.0 | 1.0 | 12, 16 |
| | Yes | 3.5, 3.0 | 3.0 | 1.0 | 17 |

**I expected it to halve the wave's small requests, and it removed about a tenth.** The benchmark's machines have no journal, and such an fsync still writes the inode, probably for its new modification time.
Waves took 3.51, 4.09 and 3.73 s with zeros, and 3.83, 4.19 and 3.78 s without. It stays because a volunteer's ext4 has a journal.

## Smaller bulk commits

A newcomer committed up to 12 MB at once, and an upload's fsync waited behind the commits of all 16. With at most 3 MiB, in alternating runs:

| Bulk group | Upload p99, ms | Time to reclaim, s |
| --- | --- | --- |
| Up to 16 MiB | 65, 103, 92 | 3.51, 4.09, 3.73 |
| **Up to 3 MiB** | 46, 72, 87 | 3.38, 4.19, 3.67 |

A hard disk pays with more seeks per byte of a fast hand-off. That was not measured.

## The space check with 1 MiB records

`prune --size 1MiB` failed the space check by 29 to 39 KB. I had blamed the store's tolerance for waste of 1/32, but large records are never compacted. A deleted one is freed in place,
and its first and last block stay while they hold a neighbour: about 4 KiB for each of 280 deletions, which is the 1.16 MB. No filesystem can take those blocks back, and copying 840 MB to gain 1 MB would be absurd.
So the check was wrong. It now allows the larger of 1 MiB and 8 KiB per large deletion, which changes nothing up to 128 of those per node.
