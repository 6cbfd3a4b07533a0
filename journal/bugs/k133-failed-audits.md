# K133: most audits counted as failed

- **Found by** a model that did not write the code, in the [run on 1,000 nodes](../decisions/full-size-baseline.md): 77% of 242,000 audits counted as failed after a restart of 330 nodes.

## Waits counted as audits

- **Cause.** Both counters included each wait for a prover that ended without a ready cell, and each survey of a cell that had been blocked for a while. About 20,000 of the 186,000 failures had read a batch.
- **Fix.** Those events are `audit_wait_count` and `audit_waits_total`, which keep rising while surplus is blocked.
- **Test.** `TestWaitsAreNoFailedAudits`, which counted 28 failed audits in a minute without a challenge.
  `TestFailedAuditsDeleteNothing` had waited for two more failures, which were waits. It now requires a real failure, and two more failures or waits.
