# Freeing space on real filesystems, whatever has run out

## Problem

On btrfs, pruning 438 MiB freed 119 MiB while the node reported nothing unreclaimed. Btrfs accepts a hole and lowers `st_blocks`, but frees an extent only when no byte of it is in use.
The ballast had the same defect: it was one extent that the node truncated. It also covered only blocks.

`TestFreedSpaceReturnsToFilesystem` uploads 48 MB to a loop device of 400 MB, exhausts one resource, removes 16.3 MB and asks `statvfs`.

| | Holes, as before | Now |
| --- | --- | --- |
| ext4, XFS | | 15.9 MB or more |
| btrfs | 2.4 MB, with 16.3 MB reported | within 1 MiB of 16.3 MB |
| btrfs without free blocks | 8.0 MB, and the next upload is refused | the same, and it is accepted |

## Choices

- **No holes on btrfs.** Every segment with a dead block is compacted. A `statvfs` before and after each hole would need no list of filesystems, but other writers make that difference meaningless.
- **A full disk is compacted from the end of a file.** Before, compaction without holes needed room for a whole segment. Now it moves the last live records, truncates and repeats.
  The model test had excused a full store without holes from its space check. That allowance is gone.
- **Freed means committed.** Btrfs counts an unlinked file as free after its transaction, up to 30 s later, so the store calls `syncfs` there before it reports 0.
- **The ballast is eight files, given up by unlinking.** `ENOSPC` does not say what has run out, and an unlink returns some of everything.
- **Extended attributes are the metadata ballast.** With full metadata block groups, appends, truncations and unlinks still worked, but a new file needed 3 to 6 MB of freed metadata.
  Inline files would take a thousand inodes for 2 MB. Without the attributes the test fails at the `mkdir` of its log.
- **32 spare descriptors,** which only file operations may take. The first version failed its test, because the cache of segment files kept every one. The cache now adds nothing while a spare is in use.
- **ZFS is refused at `init`.** A ballast of random bytes might work there, but no ZFS was available to test it.

## Wrong guesses

I expected the existing retry to handle inodes. It answers `ENOSPC` with outputs of 128 KiB, each of which takes an inode, so the compaction used up the ballast and stopped.
A compaction now takes the inode from the ballast first, and shrinks its output only if the data does not fit.

I also expected XFS to need nothing. One migration of a full 200 MB node stopped there with 11 MB of unexplained overhead. XFS allocates spare blocks after a growing file,
and a sealed segment of 5.0 MB kept 8.8 MB once a reader had closed it first. Sealing now ends with a truncation to the file's own size, and two further migrations finished.

## Not tested

User quotas on a real filesystem: the test kernel has no quota format. `EDQUOT` takes the same path as `ENOSPC`. macOS is only compiled.
