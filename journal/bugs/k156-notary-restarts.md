# K156: a rolling restart of the notaries left deletions unverified

- **Found by** a model that did not write the code, on real processes.
- **Symptom.** After the documented upgrade of the three notaries, 481 of 481 preceding deletions were unverified. The checker excused them.
- **Cause.** A group was verified only by a log with both the cited checkpoints and the head. Heads follow by half a departure timeout, and each start begins a new log.
- **Fix.** A head in a later log of the same notary dates the batch, with the same limits on the age of the proofs and of the table. That rule only confirms. A notary signs a checkpoint at a clean stop, so that its log has the last changes. The checker no longer excuses clean stops while any notary runs, and P5 names the faults that it still excuses. Now 0 of 480 are unverified.
- **Rejected.** An immediate report of each head multiplies the notaries' connections. The table of the new log alone would fail wherever a group changed during the restart.
- **Cost.** The verifier keeps the logs that may precede its next window, up to one more window of 576 MiB of files. A notary's stop takes up to 1 s longer on a slow disk.
- **Tests.** `TestRollingRestartOfNotariesKeepsGroupsVerified`, and the "restart" cases of `TestVerifyNotarizedLog`.
