# K12: proofs came from the page cache

Found by a tester, a model that did not write the code, at 42cce5c. With all 7 copies of a record on bad blocks under cached pages,
a leaver got its 6 proofs and deleted the last intact copy. Duplicate receipts and the scrub read the same way.

**Fix.** `vfs.File.ReadUncached` reads with `O_DIRECT`. Proofs, duplicate receipts, the scrub, `store list` and the choice between two copies at a start use it.
So does the retry of a flagged copy, or the cached page would clear the flag. Client reads, hand-off and rewrites still use the cache: their receivers verify and fsync what they get.

`FADV_DONTNEED` alone was rejected: it skips dirty pages and large folios that it covers in part, and reports neither. It is only added where `O_DIRECT` may silently use the cache, as for compressed extents on btrfs.
The macOS version evicts with `msync`, and is compiled but untested.

**Tests.** `TestPageCacheHidesNoBadBlock` with the `store` mutations, and `TestPageCacheHidesNoDamageOnRealFilesystems`, which overwrites the image below ext4, XFS and btrfs.

**Cost.** The store's read of a proof, with its CRC and without the HMAC: 256 MiB in 8 batches, on ext4 on a virtual disk, with 4 cores of a busy machine. MB/s in 3 runs:

| Record size | Before, cached | Before, not cached | Now |
| --- | --- | --- | --- |
| 4 KiB | 2,210 to 2,480 | 460 to 560 | 980 to 1,100 |
| 200 kB | 1,550 to 1,810 | 880 to 1,050 | 1,010 to 1,130 |

A node with far more data than memory loses nothing by this measure. One whose records were just handed to it now reads them from its disk, and so does a pruner for its own digests.
No prefetch overlaps the reads, which was not measured on a hard disk. A duplicate upload costs a disk read.
