# K66: a damaged tombstone reported lost records

Found by a tester, a model that did not write the code, at 42cce5c. Only its tombstones explain why a segment is missing, so one flipped bit in them looked like a lost file.
The same held for the tombstone of a hole, a catalog entry and the mark of a complete catalog.

**Fix.** A record of the log has 24 bytes and a 64-bit checksum, so a search over one changed byte restores it. That needs no new format, and also covers existing logs.
A restored tombstone only explains absent data. It removes nothing, because an earlier version may have indexed its records again, and counted them as copies.

Writing each record twice would double the log, and a bad sector would still take both. After wider damage the node cannot tell a removed file from a lost one, and reports a loss, which only costs a comparison.

**Still open:** that false loss. A second file that repeats the log, and whose tombstones only explain absent data, ends it in the store's tests. It was not kept: it adds a write to every removal and a further input to recovery, where earlier changes erased records, and the false report loses nothing.

**Tests.** `TestDamagedByteInTombstoneLogIsNoLoss`, with a mutation. `TestKnownBugZeroedTombstoneIsALoss` is expected to fail.

**Cost.** 18,000 checksums per damaged record at a start, for at most 256.
