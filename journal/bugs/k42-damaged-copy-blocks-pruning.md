# K42: a damaged copy blocked a leave, or the pruning of a full node

Found by a tester, a model that did not write the code, at 42cce5c.

**Cause.** A pruner verifies proofs against its own copy, so it waited for a replacement. That needs quota, and a good copy somewhere.

**Fix.** Once an inventory shows 6 holders, the pruner reads a good copy into memory, checks its hash, and verifies the proofs against that. The deletion is proved and logged like any other.
A leaver does not wait for a copy whose bytes were readable and wrong at every attempt for a departure timeout. It leaves that copy on its disk, and logs its key.

**Failed attempt.** An audit at first kept its first 8 damaged copies and skipped the others, so 8 irreparable ones starved the rest, as a second tester showed. A batch now ends before the ninth (`TestIrreparableCopiesStarveNoOther`).

**Rejected.** Storing the replacement in the reserve would take the space that the prune log needs.

**Tests.** `internal/sim/damage_test.go`.

**Cost.** Up to 32 MiB of memory for an audit with damaged copies.

**Read errors.** A second tester showed that a bad sector, or corruption on btrfs, gives a read error, so such a last copy blocked the leave. It may be intact, so a timeout alone would be unsafe.
After an hour the leaver now asks the group for summaries of that one key. If 5 members are complete without it and none lists it, the record was never saved, because [no comparison completes](unreadable-last-copy.md) while a saved one has only unreadable copies.
The copy then stays on the disk, and the node leaves. The last copy of a saved record still holds it back, with an alarm that names the key.
That tester also pointed out that without holes a corrupt copy keeps its file from being freed, for which the leave waited too. It no longer does.
