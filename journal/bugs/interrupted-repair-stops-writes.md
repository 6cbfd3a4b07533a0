# A second interruption after an unresolved eviction stopped writes until the repair ended

- **Found by** a tester, a model that did not write the code, on real processes at f417b3b (4 of 4 runs).
- **Symptom.** All 8 members restart, and one stays down and is evicted. During its slow repair the others restart again, or their leases lapse. Every upload then got 503 until the copies ended.
- **Cause.** A member compared the keys that it had together with those that it had gained, so its receipts waited for the copy. [The division of merged cells](merged-cells.md) missed two cases.
  With an eviction that it has not resolved, a node saves only its complete keys as history, so after a restart it had none to divide by.
  Keys in `StateIncomplete` were not divided, and a lapse of the lease neither stops their comparison nor starts another.
- **Fix.** The saved ledger has the omitted history as `HistoryHint`, which only divides comparisons. Incomplete keys are compared apart from gained ones, as they already were while they waited for a retry.
- **Tests.** `TestRestartAfterAnUnresolvedEvictionStopsNoWrites` and `TestLeaseLapseAfterAnUnresolvedEvictionStopsNoWrites`, in each of which 20 of 20 writes failed before, and `TestHistoryHintResolvesNoEviction`.
  In one run of each of the tester's two cases, 560 of 560 uploads succeeded.
- **Cost.** An optional field in the saved ledger, and one more comparison for a cell that is only partly incomplete.
- **Failed attempt.** The division of incomplete keys alone left 11 of 20 writes failing after the restart.
