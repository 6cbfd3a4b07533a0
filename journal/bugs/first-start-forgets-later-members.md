# Founders with `first-start` answer 404 for the records of stopped members

- **Found by** a tester, a model that did not write the code, on real processes at 9f7c061.
- **Symptom.** All 14 members lost `membership/` and got `first-start`, and the 7 founders started first. The 41 to 47 of 600 records without a founder in their group got 404, with health ok, until the others started.
- **Cause.** `first-start` declares that the network file is the current view, and that file names only the founders.
- **Why no rule can tell.** A founder that has lost its table need have no trace of a later member, or of a write to one. The same disks result from a network that never had either, where 404 is right.
- **First workaround, which failed.** The manual said to start the founders last. Another tester still got 404 for 3 to 7 s in 4 of 4 runs, with founders that started together 240 ms away from the running holders. A delay of the first lease would only narrow that race.
- **Workaround.** Nodes with lost tables exchange and save records without a lease. The next steps wrote `first-start` only after the founders list every member.
  With those steps that tester's script gave no 404 in 3,470 reads, and 503 while the holders stayed stopped (one run each).
- **Fix.** [`network recover`](../decisions/network-recovery.md) replaces those steps.
- **Tests.** `TestPublicKeyInFirstStartStartsNoNetwork`, `TestRecoveryWaitsForStoppedHolders`, `TestRecoveryWaitsForRunningHolders`.
