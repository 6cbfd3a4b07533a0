# Punched holes counted as copies

Found by a tester, a model that did not write the code, at 42cce5c. With the tombstone log missing, or one bit of it flipped, a node indexed the records that it had punched out.
If it had regained their keys, it never fetched them, and reported all 470 records with 31 to 44 missing. A file-by-file backup of a running node did the same. Proofs and receipts were not affected.

**Cause.** Recovery trusted every footer item outside a tombstone, and a footer outlasts its entries.

**Fix.** Recovery scans a segment that allocates fewer blocks than its tombstones explain, or that has a tombstone with a damaged byte. It fsyncs the file first: in seed 720 of `TestModel`, a power loss undid a hole that the scan had seen.

**Copies with zeros in place of holes.** A backup with an older log has the same log, names, sizes, allocation and footers as a store that never pruned those records.

| Attempt | Result |
| --- | --- |
| Scan for up to 30 s at a start that finds a file missing | No file need be missing, and it would not reach most of a real store. |
| Verify every record after any loss | Such a backup shows no loss. |
| A second copy of the log | A backup can take both files early. |
| Log each segment's inode number | `cp` over an existing file keeps it. |
| **Log its inode number and change time** | Kept. No program can set the change time. |

I had argued that no fix reads only metadata. That overlooked the metadata that a copy cannot preserve.
The records of a segment whose stamp differs are flagged. They are served and proved, which verifies them, but listings and health count them only afterwards.
Stamps go with the next write of the log, so they cost no fsync, and a crash leaves a few segments to verify. A segment with a damaged copy gets no stamp, because that flag is only in memory.
The upgrade adopts the stamps that it finds: otherwise every node would read its whole disk at once, and health would count no copy anywhere.

**Tests.** `TestPunchedRecordsAreNoCopies`, `TestFilledHolesUnderAnOlderLogAreNoCopies` and `TestLargeCopiedStoreCountsOnlyVerifiedRecords`, each with a mutation.

**Cost.** A start without the log reads every segment that has holes. A store that was moved to another disk, or given to another owner, is read once, in at most half of the disk's time.
