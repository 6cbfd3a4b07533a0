# Segment format, index and recovery

## Problem

A node holds 5 to 15 million records in 2 TB, must serve within 10 s of a crash in under 512 MiB, and must lose nothing acknowledged. A thousand idle nodes must fit one machine.

## Index

Pebble was measured beforehand at 3 ms of CPU a second when idle, 20 µs per lookup and a write amplification of 7.9, so the index is in memory and rebuilt from footers.
Entries of 44 bytes lie in pointer-free pages of 16 KiB. Plain splitting would leave pages about 69% full, or 64 bytes a record (computed). A full page instead shares its entries with three
neighbours, which measures 49 bytes a record for random insertions and 55 after an open. An idle store with 1,000 records holds 288 KiB of heap and has no timer.

I guessed that inserting footers as they are read would take 4 s for 5 million records. That holds for sorted segments only. Large records stay in arrival order, and each
insertion then moves 7 KB of a cold page. With 5 million records in 5,000 unsorted segments, three alternating runs at a load average above 100:

| Open | CPU | Wall |
| --- | --- | --- |
| Insert as read | 19-25 s | 20-24 s |
| Sort batches of 131,072 entries on four loaders, then insert | 5.2-5.6 s | 3.4-9.4 s |

With 5 million records of 1 KiB in key order and a cold cache, an open takes 3.3 s, and a million are freed in 0.87 s (one run). The tables are in `docs/storage.md`.

## Format decisions

These were argued, not measured against their alternatives.

- **One tombstone log** instead of one per segment: a range touches every run and many segments of large records, and a commit should cost one fsync. Adjacent entries share a tombstone.
- **A footer of independent blocks** instead of one checksummed list. Damage costs a scan of 102 records, and blocks whose records are gone are punched. At 1 KiB a fixed footer would keep 4% of every pruned byte.
- **No fsync for a footer.** It is written after its entries are durable, and whatever it fails to list is scanned.
- **The salt and the version are in file names,** so no header exists whose damage would lose a segment.
- **Reads pin nothing.** A read that races with a hole fails its checksum, looks the key up again, and flags damage only if the index still names the same copy.
- **Tiers come from density** (bytes per unit of key space), so merging needs no manifest.

## Bugs found by the model test

`TestModel` runs concurrent puts, removals and reads in virtual time, with kills, power losses, EIO, ENOSPC, EMFILE and missing hole support.

1. Removed records came back. Recovery truncated a dead tail without an fsync, the next checkpoint dropped its tombstones, and a power loss undid the truncation. Truncation is now durable.
2. A merge that ran out of space was planned anew, took its own output as a source, and copied the same 128 KiB forever (5 of 2,000 seeds). A merge now resumes.
3. Without hole punching, a full quota could not be compacted. That is now a documented limit, and the model combines the two no longer.
   It also stopped injecting ENOSPC into unlink, stat, truncate and fsync. A failed unlink leaves a temporary file uncharged until the next start; `TestFailedSyncIsSticky` covers ENOSPC from fsync.

Two more came from elsewhere. A review of the checker's test for reclaimed space showed that the last, partial block of a segment was never punched. And `BenchmarkLayout`
failed in 2 of 9 arrival-order runs. The likely cause was a checkpoint that replaced the tombstone log after the unreclaimed bytes had reached zero; they now include
the obsolete part of the log, and 7 further runs passed.

To show that the tests can fail, each of these was removed in turn:

| Removed | Failing seeds of 100 |
| --- | --- |
| fsync before an acknowledgement | 99 |
| fsync of a rewrite's output | 99 |
| fsync of the tombstone log | 96 |
| fsync of the directory for a new segment | 79 |
| fsync of an unsealed segment in recovery | 9 |
| Tombstones of removed copies before a rewrite is published | 2 |
| fsync of the directory before a checkpoint | 0 |
| fsync of the tombstone log in recovery | 0 |

The last two windows are too narrow for random crashes. `TestRemovalSurvivesCrashAtEverySync` was added for them and catches both.
`FuzzSegmentParser` ran 700,000 inputs without a failure.
