# Sorts during a return

## Problem

In the [impaired return on 80 machines](full-size-runs.md), the last record was deleted after 25 s, but one healthy node reported 56 to 91 MB as unreclaimed until 53.8 s.
Sorts wrote 0.64 bytes per byte freed in that run, and 0.21 in another, whose upload p99 was 1.8 s.

## Cause

The first guess was the wait before a compaction. That cannot be it: with holes, large records are never compacted, and the wait is at most 5 s.

The machines' logs are gone, so what follows is from the code, and from a test that shows the same symptom. An upload log spans every key, so under [the earlier rule](sort-accounting.md) one removal made every source of a running sort an ordinary segment.
From then on each moved record cost a hole, and counted as unreclaimed until it had one. Such a sort has 3,600 records at 8 GB. Those machines mount ext4 with `discard` and no journal, so a hole is a disk operation: 24 s of them.
And while anything was unreclaimed, every rewrite had the priority of a repair, 8 times that of a proof.

## Options

| Option | Verdict |
| --- | --- |
| End the sort at the first removal | It still punches every record moved so far, just when the proofs need the disk. |
| Count the old copy of a removed record as the sort's scratch space | The filesystem would not have the blocks back. |
| Skip outgoing keys in a sort | They then keep every source from being unlinked. |
| **Remember where each moved record was, and punch only the removed ones** | Chosen. It takes 16 bytes per moved record until the job ends. |

A source becomes ordinary only if holes cannot free its removed records, as with records under a block. It drains again from the next output on.

## What each change gains

Virtual time, 400 records of 100 kB, 7 ms per read or hole. The tests are in `internal/store/drain_test.go`.

| Change | Before | After |
| --- | --- | --- |
| Holes for a removal of 6 records, 3 of them moved | 25, with 2 MB reported as unreclaimed later | At most 9, and nothing later |
| Written after a proof has begun | 12.6 MB | One step of 4 MiB |
| A sort beside client reads, over one alone | 1.0 times as long | 1.4 to 2 |
| Start of a due sort while surplus is being deleted | In every pause of 2 s | 2 s after the last deletion, or 15 s if surplus is blocked |

Under churn a real node nearly always has keys that some newcomer will take within hours. So the wait ends 15 s after the last progress, and not with the join.
A sort now always has the lowest priority. Without holes, a compaction also no longer waits once the node has no surplus and expects none.

## Stores that seemed to exceed the space bound

Two emulated joins were void because a store had up to 0.9 MB more than the bound when the clock stopped. In one of them three nodes were over it by nearly the same amount, and the check at the end passed.
That fits one large upload between its write and its fsync: it has blocks, and is not yet a record. The status now reports such bytes, and the check adds exactly those. The runs themselves were not reproduced.
