# A revoked node kept its `possible_loss` alarm

- **Found by** a tester, a model that did not write the code, on real processes at 9f7c061.
- **Symptom.** After its hand-over, and after the named member had returned, a revoked node still advised its operator to keep it running.
- **Cause.** Only repairs and joins clear their alarms, and both need a lease.
- **Fix.** The hand-over clears those alarms once it has raised its own.
- **Test.** `TestRevocationClearsTheOwnLossAlarm` in the simulator.
- **Cost.** None. The members of the group keep their alarms.
