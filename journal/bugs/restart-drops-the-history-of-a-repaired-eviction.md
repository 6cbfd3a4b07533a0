# Restarts around a later eviction raise an alarm for a repaired one

- **Found by** a tester, a model that did not write the code, on real processes at 2442449 (3 of 3 runs, and 1 of 1 at 42cce5c).
- **Symptom.** A is evicted and repaired. Later all restart, and B starts so late that it is evicted. The others restart again before B returns. Members then report `possible_loss` for A, and unwritten keys get 503, until A is revoked. Saved records are readable.
- **Cause, by reading.** With an unresolved eviction, `Ledger.Export` saves only the complete keys as history. The second restart thus drops the history that accounted for A too.
- **Why it stayed open.** Saving `laterEvictions` with the whole history may fix it, and was not tried. That history decides absent votes, so a mistake would turn this 503 into a wrong 404, and no time remained for a tester to check it.
- **Test.** `TestKnownBugRestartDropsTheHistoryOfARepairedEviction`. The control is `TestRestartBeforeALaterEvictionRaisesNoLastingAlarm`.
- **Fixed later** by [range checkpoints](../decisions/range-checkpoints.md). The regression test is `TestTwoRestartsAroundALaterEvictionRaiseNoLastingAlarm`.
