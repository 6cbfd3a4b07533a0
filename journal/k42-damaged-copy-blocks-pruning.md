# K42: a damaged copy blocked a leave, or the pruning of a full node

Found by a tester, a model that did not write the code, at 42cce5c.

**Cause.** A pruner verifies proofs against its own copy, so it waited for a replacement. That needs quota, and a good copy somewhere.

**Fix.** Once an inventory shows 6 holders, the pruner reads a good copy into memory, checks its hash, and verifies the proofs against that. The deletion is proved and logged like any other.
A leaver does not wait for a copy whose bytes were readable and wrong at every attempt for a departure timeout. It leaves that copy on its disk, and logs its key. A copy that gives read errors may be intact, and still blocks the leave.

**Failed attempt.** An audit at first kept its first 8 damaged copies and skipped the others, so 8 irreparable ones starved the rest, as a second tester showed. A batch now ends before the ninth (`TestIrreparableCopiesStarveNoOther`).

**Rejected.** Storing the replacement in the reserve would take the space that the prune log needs.

**Tests.** `internal/sim/damage_test.go`.

**Cost.** Up to 32 MiB of memory for an audit with damaged copies.

**Still open.** A second tester showed that a bad sector, or corruption on btrfs, gives a read error, so such a last copy blocks the leave. An alarm now names it.
A timeout would be unsafe: if the group has completed the cell because no other disk can have the record, it answers 404 as soon as the leaver is gone, although the copy may become readable.
That tester also pointed out that without holes a corrupt copy keeps its file from being freed, for which the leave waited too. It no longer does.
