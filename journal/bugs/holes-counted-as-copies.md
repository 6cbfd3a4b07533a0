# Punched holes counted as copies

Found by a tester, a model that did not write the code, at 42cce5c. With the tombstone log missing, or one bit of it flipped, a node indexed the records that it had punched out.
If it had regained their keys, it never fetched them, and reported all 470 records with 31 to 44 missing. A file-by-file backup of a running node did the same. Proofs and receipts were not affected.

**Cause.** Recovery trusted every footer item outside a tombstone, and a footer outlasts its entries.

**Fix.** Recovery scans a segment that allocates fewer blocks than its tombstones explain, or that has a tombstone with a damaged byte. It fsyncs the file first: in seed 720 of `TestModel`, a power loss undid a hole that the scan had seen. After any loss, the store also verifies every record in the background.

**Still open:** a backup that has an older log, and zeros in place of its holes. Nothing short of reading every record shows that. I tried a scan of up to 30 s at a start that finds a file missing,
and removed it: in the second run of the tester's script no file was missing, and it would not reach most of a real store.
A second attempt, a [copy of the log](k66-damaged-tombstone.md), passes that script, which takes only `tombstones` early. A backup can take both files early, so that is no fix.

No fix exists that only reads metadata: such a backup has the same log, names, sizes, allocation and footers as a store that never pruned those records, and differs only inside their data.
A start must therefore read every record, which takes hours for 2 TB, or each hole must first be recorded in its own segment. I did not try the latter: it adds a write per segment to each removal, and the footer cache would hide it unless every start seeks to every segment.

**Tests.** `TestPunchedRecordsAreNoCopies` and `TestFilledHolesAreFoundAfterALoss`, each with a mutation. `TestFilledHolesUnderAnOlderLogAreNoCopies` is expected to fail.

**Cost.** A start without the log reads every segment that has holes. Each start with a loss reads the whole store once, in at most half of the disk's time.
