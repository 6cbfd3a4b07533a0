# A backup from before a rollback passed the generation check

- **Found by** a tester, a model that did not write the code, on real processes at f630774.
- **Symptom.** Each of 7 members repaired a truncated log or a restored `store/`. Later all restored a backup from before that, while an evicted member had newer records. 24 of 24 sampled records got 404, with no alarm.
- **Cause.** After a rollback the store kept [its ID](backup-of-a-replaced-store.md) and counted on from a lower number, so it reached the same generations again with other contents.
- **Fix.** Each start draws a random ID, and only that process writes generations with it. The log keeps the last generation of each ID, and must include the one that the ledger saved.
  The rule uses no clock, and no longer freezes the generation during a loss. The count is now the high half, so the ledger's maximum is the latest generation.
- **Rejected.** A new ID only after a reported loss: a rollback of the whole data directory reports none. A count taken from the wall clock: that can be rolled back too.
- **Tests.** `TestBackupFromBeforeARollbackIsALoss`, whose three cases failed before the fix, `TestMinGenerationSurvivesRestartsAndRewrites`, and two mutations.
  On real processes, 4 of 4 runs then gave 503 with an alarm, against 404 in 4 of 4 before.
- **Cost.** Up to 408 bytes in a rewritten log. A `membership/` that is restored alone and is over 16 starts old can count as a loss. So does, once, one that an unreleased build with the earlier layout saved.
- **Limit.** Two starts draw the same ID with a probability of 2^-32.
