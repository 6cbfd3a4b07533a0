# Space and failures during a sort

A second reading of the sorted layout looked for data loss at each crash point of a sort, a merge, the catalog, the footer cache and the migration, and on full disks.
It found none. The defects below are in what the store reported, and in what it waited for.

## Pruned records in the files of a sort

A sort frees its sources only when it ends, and pauses while records are being removed. Its sources were exempt from compaction, and so from the unreclaimed bytes.
In `TestRemovalDuringSortIsReclaimed` the store reported 0 unreclaimed bytes with 2.8 to 3.0 MB allocated for 1.7 MB of records. A pruned record could hold blocks in three places:

| Where | Now |
| --- | --- |
| In a source, not yet moved | A removal makes the source an ordinary segment, which is punched and compacted. |
| In a source, as the old copy of a moved record | So does a removal from anywhere in the source's key range. The store does not remember where a record came from. |
| In the temporary output | It counts until the output is installed, and then as that segment's dead space. |

Counting every moved copy would be simpler, but a routine sort then looks like unfinished pruning. The cost of this rule is a few early holes and compactions when pruning interrupts a sort.

## A sort that stayed pending

After the `full-disk` scenario, one node reported the same 7.7 MB of pending rewrites for 30 s. A write that fails although the filesystem reports free space suspends sorting for a minute,
and the bytes stayed pending meanwhile: for good, if every retry failed. That fits the observation, and `TestSortWithoutSpaceIsNotPending` reproduces it; the scenario's own run was not reproduced.
A sort without space is now not pending. The planner's wait for the reclaimer also has a timeout, because one notification could be missed.

## Rewrites that freed nothing

Seeds 1900 and 2481 of 3,000 failed the store's model, on space only. Without holes and under read errors, the store kept copying the intact records out of segments that one damaged entry kept alive.
The copies used up the quota's reserve, and then no compaction could start, even after the errors had ended. Such a segment is now left alone until the entry is repaired or read.
My first guess was that the smallest compaction step was too large. A trace of the jobs showed that the steps before it had freed nothing.

Of 6,000 seeds after that, 4185 failed through the model itself: a read error injected just before its final scrub flagged an intact copy 17 µs after the scrub had started. The model now waits 100 ms first.

## A file that changes during the start

Simulator seed 64003262 at e891c4d truncated the tombstone log during recovery, and the node did not start. An unlinked file had the same effect.
Recovery now runs again. If the file was open, the failure is sticky as at any other time, and the second run only reads.
Clearing the failure would have let the node vote at once, but the membership and the prune log share it.

## A leaver with unreadable data

It waited for those bytes without a limit. It now departs once a read still fails an hour after the start, which is the 12th retry. It deletes nothing that it could not read, and warns.
For the network this equals a replaced disk, which was the operator's only other choice.
