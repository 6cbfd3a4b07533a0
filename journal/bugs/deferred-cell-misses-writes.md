# A deferred member never repaired a missed write whose hint was lost

Found by a tester, a model that did not write the code, at 42cce5c.

**Cause.** Hints are kept in memory, and the periodic check compares only complete members.

**Fix.** A deferred member gets every new write, so the number of records that it lacks is constant. If that has grown at every poll for over 30 s, it copies the cell. Two polls alone were faster than the hint of a write that times out, under a short `hour`.

**Rejected.** No member knows which of its keys are newer than the eviction, so the single record cannot be found without the lists of the whole cell.

**Tests.** `TestDeferredMemberFindsAWriteWithoutAHint` and `TestDeficitReportsOnlyLastingGrowth`.

**Cost.** One lost hint costs the copy of a cell. A write that is missed before the first poll since a start waits for the deadline, like the older records.
