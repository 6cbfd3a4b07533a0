# The deadline of a deferred copy restarted when the successor was evicted

Found by a tester, a model that did not write the code, at 42cce5c.

**Symptom.** A record had 6 copies for 7.3 hours, against a limit of 4.

**Cause.** Only the successor knew its deadline.

**Fix.** It sends the remaining delay with each poll. The group remembers the earliest for 3 departure timeouts and returns it, and a deferred member adopts it.

**Failed attempt.** The first version passed on the deadline of a finished repair too, so the next copy did not wait, as another tester found. Only a member that is no longer active now passes one on.
That uncovered a second fault: a cell whose older part already had the inherited deadline kept the later one for its new part. Every part now takes it.

**Tests.** `TestSuccessorOfASuccessorKeepsTheDeadline`, `TestOnlyAnInactiveMemberPassesItsDeadlineOn` and `TestFinishedRepairPassesNoDeadlineOn`.

**Cost.** If a successor is itself evicted within 30 minutes of the end of its deferral, the cell is repaired by that earlier deadline. The deadline is lost if the whole group restarts between the two evictions.
