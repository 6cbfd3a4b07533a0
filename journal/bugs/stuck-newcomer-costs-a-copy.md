# A newcomer that could never join cost other records their seventh copy

Found by a tester, a model that did not write the code, at 42cce5c.

**Symptom.** A healthy newcomer took cells over without a copy, because a too small one was due to displace it. The displaced holders pruned, and 6 copies remained until the deadline.

**Cause.** Every joining member counted as due, whatever its progress.

**Fix.** The polls also ask the members that will displace the node. One that is silent, or reports that it is too small, full or unreachable, is not due: the cell is copied before the take-over, or its deferral ends.

**Test.** `TestBlockedNewcomerJustifiesNoDeferral`.

**Cost.** One more query per poll and newcomer. A newcomer that stalls for another reason still delays the seventh copy, up to the deadline.
