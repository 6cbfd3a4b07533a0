# K66: a damaged tombstone reported lost records

Found by a tester, a model that did not write the code, at 42cce5c. Only its tombstones explain why a segment is missing, so one flipped bit in them looked like a lost file.
The same held for the tombstone of a hole, a catalog entry and the mark of a complete catalog.

**Fix.** A record of the log has 24 bytes and a 64-bit checksum, so a search over one changed byte restores it. That needs no new format, and also covers existing logs.
A restored tombstone only explains absent data. It removes nothing, because an earlier version may have indexed its records again, and counted them as copies.

**Wider damage** needs redundancy, because the node cannot otherwise tell a removed file from a lost one. Writing each record twice fails on a bad sector, so format 4 has a second file with the same bytes at the same offsets.
It is not a second input to recovery: it only fills invalid records within the log's length, only if the two agree wherever both are valid, and its tombstones remove nothing.
It is written after the log's fsync, so it never completes a torn append. Damage to the same record in both files is still a loss, and so is damage to the last appends before a power loss, which the mirror may lack.

Seeds 299 and 312 of `TestModel` failed the first version: a restored tombstone was logged as a gap before its hole was durable, and a power loss brought the record back. Recovery now fsyncs such a segment.

**Tests.** `TestDamagedByteInTombstoneLogIsNoLoss`, `TestDamagedLogRecordsAreNoLoss` and `TestMirrorOfAnotherLogRestoresNothing`, with two mutations.

**Cost.** One write without an fsync per append, and twice the log's space. Without the mirror, 25,000 checksums per damaged record at a start, for at most 256.
