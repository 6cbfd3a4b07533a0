# The deadline of a deferred copy restarted when the successor was evicted

Found by a tester, a model that did not write the code, at 42cce5c.

**Symptom.** A record had 6 copies for 7.3 hours, against a limit of 4.

**Cause.** Only the successor knew its deadline.

**Fix.** It sends the remaining delay with each poll. The group remembers the earliest for 3 departure timeouts and returns it, and a deferred member adopts it.

**Test.** `TestSuccessorOfASuccessorKeepsTheDeadline`.

**Cost.** An eviction within 30 minutes of the end of an earlier deferral of the cell is repaired by the earlier deadline. The deadline is lost if the whole group restarts between the two evictions.
