# An upgrade from the first release raises an alarm for a recent, repaired eviction

- **Found by** a tester, a model that did not write the code, on real processes at 2442449 (2 of 2 runs; 1 of 1 in the upgrade to 42cce5c). **Open.**
- **Symptom.** edc7aa7 evicts a member and repairs its copies. The network is upgraded within 3 departure timeouts, 30 minutes by default. All 9 members then report `possible_loss` for it, and 14 to 16 of 16 unwritten keys get 503. Saved records are readable.
- **Cause.** edc7aa7 keeps an eviction in `Unsettled` for that long even if it is repaired. `restoreLedger` makes each a former holder on every node, and after a restart of all no rule completes a cell with an evicted holder.
- **Remedy.** Revoke the evicted member. In 2 of 2 runs on real processes at c878e73, all members were synchronized within 1 s, without the alarm, and all 16 keys got 404, also after another restart of all. An upgrade 4 departure timeouts after the repair raised no alarm (0 of 3).
- **Why it is open.** `Unsettled` also lists evictions that are not repaired, so ignoring it could turn this 503 into a wrong 404. No fix was tried.
- **Widened on purpose** to every eviction under edc7aa7 or 42cce5c, which ended [a wrong 404](upgrade-with-older-stores.md).
- **Test.** `TestKnownBugUpgradeWithoutAGenerationRaisesAnAlarm` rewrites the simulated members' tables in edc7aa7's format. The control is `TestUpgradeAfterASettledEvictionRaisesNoAlarm`, with a6acd1e's.
