# t34-4: leaves just after joins raise `possible_loss` for old evictions

- **Found by** a tester, a model that did not write the code, on real processes at 6979674 (5 of 11 runs; 42cce5c: 0 of 3). **Open.**
- **Symptom.** After 6 repaired evictions, 3 members join, and 4 others leave as soon as those are active. The alarm stays, and some unwritten keys get 503. Saved records stay readable.
- **Cause.** A newcomer names the old evictions as former holders in the keys that it has not copied. The leaves give it such keys, so rule 2 fails for each member that has not resolved them.
  If no newcomer has compared the cell since its take-over, fewer than 3 members of the group have completed it. Rule 1 needs 3, and since cc5f92b so does rule 3, because [one source could lie](liar-accounts-for-evictions.md).
- **Test.** `TestKnownBugLeavesJustAfterJoinsNearOldEvictions`, with the control `TestLeavesAfterComparedJoinsRaiseNoAlarm`.
