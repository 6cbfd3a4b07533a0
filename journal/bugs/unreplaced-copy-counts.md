# A damaged copy that could not be replaced counted as a live copy

Found by reading, and reproduced in the simulator.

**Symptom.** A node past its quota for repairs kept a damaged copy in its own range, and still reported a live copy of the cell. It also counted as a holder for a deferred repair.

**Cause.** Only a comparison marked a cell as short of space, and comparisons take a damaged copy for stored.

**Fix.** While the replacement of a copy does not fit, the node is no copy of its cell, in its report and in its summaries.

**Rejected.** Replacing it from the reserve would take the space that a full node needs to prune.

**Test.** `TestDamagedCopyWithoutSpaceIsNoLiveCopy`.

**Cost.** One such copy costs the count of a whole cell, and can end a deferral there. The copy stays damaged until the node has space.
