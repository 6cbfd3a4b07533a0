# A revoked node's alarm cleared while it had unreadable data

A tester, a model that did not write the code, noted it as a lead at 82da5ff. It was reproduced in the simulator.

**Symptom.** An hour after its start, a revoked node with a bad block ended its hand-over. The manual then lets its operator wipe the disk, which could have the last copy of a saved record.

**Cause.** The hand-over ignored data whose read errors had lasted an hour.

**Fix.** The alarm stays, and says that a part of the disk is unreadable. The node offers its keys again only once it has recovered records.

**Test.** `TestHandOverWaitsForUnreadableData`.

**Cost.** With a block that stays bad, the alarm never clears, and the operator decides.
