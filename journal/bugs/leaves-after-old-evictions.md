# Leaves just after joins raised `possible_loss` for repaired evictions

- **Found by** a tester, a model that did not write the code, on real processes at 6979674, in 5 of 11 runs.
- **Symptom.** After 6 repaired evictions, 3 members joined and 4 left at once. The alarm lasted, and up to 15 of 80 unwritten keys got 503.
- **Cause.** No member's history covered a merged cell, as in [restart-during-a-restore.md](restart-during-a-restore.md).
- **Fix.** 7144e6a, which the tested build lacked. With it, 0 of 6 reruns showed the bug.
- **Test.** `TestLeavesAfterOldEvictionsRaiseNoAlarm` in the simulator, which fails if cells are not divided by history.
- **Cost.** None beyond that fix's.
