# A restart during a slow repair stops some writes for a minute on 32 rings

- **Found by** a tester, a model that did not write the code, on real processes at 0b208eb (5 of 5 runs; 0 of 1 each without the eviction and without the restart).
- **Symptom.** 8 members on 32 rings have an `upload_limit` of 150 or 500 kB. One is evicted, and the others restart just before or during its repair.
  About a third of the uploads then get 503 for 40 to 65 s. Reads succeed.
- **Cause.** A node that finds no running group [catches up on 2 rings at a time](../decisions/ring-catch-up.md). In `ringWindow.selectKeys`, the copy of gained keys keeps a ring's slot for the whole 4 s of `maxSlotDuration`.
  So the keys that the node already has on the last ring wait for up to a minute. The tests of [interrupted repairs](interrupted-repair-stops-writes.md) have one ring.
- **Test.** `TestRestartDuringARepairOnManyRingsStopsNoWrites`, in which 2 of 50 writes failed. They begin 15 s after the restart. The control is `TestRestartDuringARepairOnTwoRingsStopsNoWrites`.
- **Experiment.** With a `ringWindowSize` of 32, no write fails in that test. That is no fix, because the window prevents an overload when a large network starts.
- **Fix.** While a node has keys that it had completed and has yet to compare, only those use the window. Copies share the second window, of the incomplete cells. So a ring's slot lasts one round of summaries.
