# Checking what a vote assumes about the disk

## Problem

Five reproductions showed votes that rested on memory.

| Setup | Result before |
| --- | --- |
| The loop device of 7 provers shrunk to 0 bytes | The only healthy node deleted all 186 of its records, on proofs from the page cache |
| Segments unlinked under a running node | 42 receipts and 241 proofs through open descriptors |
| One start with `EIO` on the tombstone log | 631 of 4,000 records destroyed at the next start |
| One `EIO` during a scrub | Intact copies stayed damaged until a restart |
| 5 holders each lose one segment, and 2 are evicted | 404 for a saved record, without an alarm |

The store watched only its own writes, and knew its files only by listing the directory.

## Evidence that the device works

| Option | Why not |
| --- | --- |
| `O_DIRECT` reads for proofs | It checks the sectors too, but repeats from the disk every read that a hand-off has just cached, and needs a second read path. Not built. |
| A periodic probe | It leaves a window of one period, in which a pruner can delete many batches. |
| An fsync without a write | With nothing dirty, it need not reach the device. |
| **A write and fsync that began after the request** | Chosen. |

One wrapper around `vfs.FS` sees every write and fsync, so an upload or a log entry counts as evidence, and the probe runs only if there was none.
The probe overwrites one whole block, which on ext4 needs no read, no allocation and no journal commit. It lies in `store/`, because that directory may be a mount point.

A read error is not sticky: one bad sector must not take 2 TB out of the network. It voids earlier evidence and starts a probe.

## Path checks

The wrapper remembers the device, inode and least size of each open file, and suspends the check while the node itself renames, removes or truncates it.
I first planned to remember the inode of every segment. Inode numbers are only stable while a file is open, and a closed file is opened by path anyway.
A check after the fsync alone misses a truncation, because the append extends the file again; hence the `fstat` before each append.

A lost file under a running node fails the disk until a restart. Repairing in place would keep the node voting, but some other program is changing the directory, and the restart path handles the loss already.

## The catalog

A separate file would cost one more fsync before each unlink. In the tombstone log, the entry that seals a segment shares the fsync of the tombstones, and those explain the missing file.
One rule covers missing, truncated, replaced and damaged files: every byte before the cataloged end is in an entry or under a tombstone. It also catches a damaged entry in a segment without a footer, which used to vanish silently.
20,000 segments take 480 kB.

Acknowledging a loss by tombstones for the lost range was the first idea. It would destroy the file's records if the operator put it back, so the log is rewritten without the entry instead.

## An unreadable tombstone log

The copies under unread tombstones were indexed, won against their live duplicates, and died when the next start read the tombstones.
Refusing to start would turn one bad sector into a lost node. The log is now replaced before anything else happens, so an unread tombstone never takes effect.

Unreadable parts of segments first waited for the next start, as before. The simulator's transient read errors then failed 4 of 32 seeds: surplus that was in no index stayed on the disk for good. A background task now reads them again.

## Cost

`go test ./internal/diskhealth -bench Checks`, three runs on a virtual ext4 disk under heavy unrelated load, so the times are noisy:
a path check takes 7 µs of CPU, a size check 1 µs, and a probe 220 to 310 µs of CPU and 0.5 to 0.7 ms.

| Action | Added fsyncs | Added checks | Added CPU, from those figures |
| --- | --- | --- | --- |
| Upload | None; 1 per new segment, and 1 per 10 s of uploads | 1 path and up to 2 size checks per group commit | 9 µs |
| Duplicate upload | At most 1, shared | 1 path check | 7 µs and at most one probe |
| Proof | At most 1, shared | 1 path check per buffer and segment | 56 µs for 8 MiB of sorted records, and at most one probe |
| Absent vote | None | 1 path check | 7 µs |
| Deletion of a batch | None | 3 path and 5 size checks | 26 µs |

The store's model test now fails 2% to 60% of the reads, and some opens, stats and listings, in a quarter of its processes, during recovery too.
