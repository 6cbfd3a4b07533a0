# `TestFreedSpaceReturnsToFilesystem` failed now and then on btrfs

**Found by** a full CI run beside several test clusters. The store had not changed.

| Symptom | Rate under load | Cause | Change |
| --- | --- | --- | --- |
| Out of metadata, `statvfs` got 1.6 to 1.7 MB less back than was removed. | 1 of 400 | The data blocks were all free. The store had released a part of its ballast and was writing its attributes again, which raised the metadata by 0.8 MB, stored twice. | That case counts the data blocks, with the same tolerance. The other btrfs cases still count both. |
| Out of blocks, the write after the pruning got "storage is full". | 3 of 128 | A client is refused while another task uses or restores the ballast. One further failure was an `ENOSPC` of the new segment, whose cause was not traced. | The write now waits for that task, and the test again requires it to succeed at once. |

A model that did not write the change accepted the first row. It rejected a first version of the second, which repeated the write on every filesystem.

**Fix.** `ReserveForRecords` waits up to 10 s for the tasks that use or restore the ballast. Waiting writes share the result of an allocation that began after them, so a full node does not try one for each.
Admitting a write by `statfs` alone was rejected: under a user's quota it would give clients the part that a compaction has just released.

Beside the simulator's tests on 3 cores, the case "out of blocks" was refused in 20 of 150 unsorted runs before, and in 0 of 500 runs after, 400 of them unsorted.
The single `ENOSPC` did not recur in either, so its cause is still unknown. A sort that takes the freed space was ruled out: none ran within 4 s of the pruning.

**Cost.** On a full filesystem a refusal waits for the running step of a compaction. Kept logs, network logs and a registrar's slots are still refused at once during a restoration.

**Tests.** `TestUploadWaitsForOtherUsersOfTheBallast` and `TestRefusedUploadsShareARestorationOfTheBallast`, each with a mutation.
