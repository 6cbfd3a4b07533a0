# A second interruption after an unresolved eviction stops writes until the repair ends

- **Found by** a tester, a model that did not write the code, on real processes at f417b3b (4 of 4 runs). **Open.**
- **Symptom.** All 8 members restart, and one stays down and is evicted. During its slow repair the others restart again, or their leases lapse. Every upload then gets 503 until the copies end.
- **Cause.** A member compares the keys that it has together with those that it has gained, so its receipts wait for the copy. [The division of merged cells](merged-cells.md) misses two cases.
  With an eviction that it has not resolved, a node saves only its complete keys as history, so after a restart it has none to divide by.
  Keys in `StateIncomplete` are not divided, and a lapse of the lease neither stops their comparison nor starts another.
- **Tests.** `TestKnownBugRestartAfterAnUnresolvedEvictionStopsWrites` and `TestKnownBugLeaseLapseAfterAnUnresolvedEvictionStopsWrites`, in each of which 20 of 20 writes fail. The control is `TestUnresolvedEvictionStopsNoWrites`.
- **Attempt.** With `StateIncomplete` in `ListInterruptedCompleteKeys`, no write failed after the lapse, and 11 of 20 after the restart. That changes the retries of all undecided cells, and there was no time to test those, so it was not kept.
