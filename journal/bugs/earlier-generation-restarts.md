# Open: members that missed a recovery restart the earlier generation

- **Found by** a tester, a model that did not write the code, on real processes.
- **Symptom.** 7 of 15 members had left, and the others stopped. The 7 were [recovered](../decisions/network-recovery.md) with `--assume-stopped`. The 8 then started with their tables, took leases, and answered 404 for all 17 new records. No link was cut.
- **Cause.** Their tables had every new founder as left, and the new generation dialed no unanswered member.
- **Narrowed.** The snapshot has the addresses that the gateway knew, and two members dial each of them once per heartbeat interval. What remains is the time until then, and members at unknown addresses.
- **Why no rule ends it.** Until a message arrives, those members see an ordinary start of the whole network. The new generation could only wait for them, which is what it does without `--assume-stopped`.
- **Workaround.** They delete `membership/` before they start, and so take no lease by themselves.
- **Tests.** `TestRecoveryReachesMembersThatStartWithOldTables`. `TestKnownBugEarlierGenerationRestarts` is expected to fail.
