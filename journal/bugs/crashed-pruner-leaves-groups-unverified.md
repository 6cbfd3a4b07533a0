# Open: a pruner's crash leaves its last deletions unverified

- **Found by** a model that did not write the code, as a case that the checker excused and P5 did not. It is reproduced in the simulator.
- **Symptom.** A pruner crashes just after a deletion, and returns 4 departure timeouts later. Every notary ran throughout, and the deletion stays unverified.
- **Cause.** Only a recorded head shows an auditor by when a deletion was made, and the head follows within a departure timeout. After 3 of them, the proofs count as stale.
- **Rejected, by reading.** Recording the intent before the deletion: pruning would wait for a notary, and an intent does not show when the decision was made. A longer limit for stale proofs: a pruner could then use an old group's proofs, and feign a crash.
- **Not tried.** Reporting each head at once. That shortens the exposure from minutes to seconds, at one report for each batch.
- **Test.** `TestKnownBugCrashOfAPrunerLeavesGroupsUnverified`. The checker's note on groups counts such deletions.
