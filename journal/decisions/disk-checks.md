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

## Rules of recovery at 38d6836

The catalog, in `store/tombstones`, lists each segment and the end of its entries. At startup, every byte before that end must belong to an entry or lie under a tombstone or a known gap.
The node updates the catalog before it counts a range as complete, and when it stops. `store/ends` advances those ends with each receipt. After the end, a broken entry is a loss too, unless it is cut off or has a sector of zeros, as a torn write would.
A file that is missing, truncated or unreadable, or a missing catalog, is a loss. So is a `store/` that is older than `membership/`, from a replaced disk or from before a rollback: `membership/` saves the catalog's generation with each completed range. The node then logs each file, raises the alarm "the store has lost records", and counts as
a member with a replaced disk until it has caught up. No action is needed, but find out what removed the file. A file that you put back is indexed at the next start.

A lost tombstone leaves a footer that lists records whose blocks are gone. Recovery therefore scans a segment that has more holes than its tombstones explain, or that was put back after its loss.
A copy may have zeros in place of its holes. So the log has the inode number and change time of each sealed segment, and the records of one that differs count as copies only once they have been read.
The start reads 256 MiB of them, and the rest takes at most half of the disk's time, under the alarm "store files were copied or modified". A `chown`, `chmod` or hard link has the same effect.

Only a committed removal or another durable copy yields a tombstone. Data in which recovery finds no intact entry is a gap, which every start scans again.
After a loss its bytes stay as they are, and a truncated file gets no footer, so you can also resume an interrupted copy of the file. A running node keeps such records, and indexes them at its next start.
Once it notices them, at the latest at the end of a leave or within a lease duration after the hand-over of a revoked node, it raises the alarm "a store file was put back", and the leave waits for a restart.
Only a torn write is freed: a gap after the cataloged end of a segment that shows no loss or, at the upgrade from format 1, a cut-off last entry.

Recovery tries each read three times, and frees nothing that it could not read. Of two copies of a key it discards one only if the other is intact.
A recovery that finds a loss or duplicates starts an epoch, so a `store/tombstones` that you put back later removes nothing.
If `store/tombstones` or a part of it stays unreadable, the log is rewritten without it, and the records that it covered are pruned again.
If its permissions are wrong, the node refuses to start.

A damaged record of `tombstones` is restored from the mirror or, for one byte, from its checksum. Otherwise it can count as a loss.
An unreadable part, or a segment that does not open, keeps its space, and is read again at growing intervals.

A path check resolves the path from outside the data directory, and costs about 7 µs. The size is also checked before an append or truncation, which would hide a difference. Each batch of the scrub checks all open files.
Device reads, including each retry of a damaged copy, evict the pages first, unless the start has measured that this is not needed. After a failed read, a probe tells a bad sector from a dead device.
After an invalid proof, the prover, and the pruner if the batch is blocked, compare the SHA-256 of their copies with the keys, as the scrub does. Only the bad copy is left out.
