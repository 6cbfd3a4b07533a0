# Open: a restart of all members during a restore raises `possible_loss` for an old eviction

- **Found by** a tester, a model that did not write the code, on real processes at 3c54913.
- **Symptom.** A network with deferred repair had evicted a destroyed member, and had converged. Then one member left, another was restored from before the eviction, and all restarted while that one was still fetching.
  A possible-loss alarm named the destroyed member until the run ended, 150 s later. The 2 runs with this order of events showed it, and neither had a wrong read.
  In the simulator, an unwritten key gives 503 until the member is revoked.
- **Trigger.** In the simulator the alarm needs the deferral, the leave, the restore with a slow fetch, and the restart. Joins and replaced disks make no difference.
- **Cause.** Not established. The restored member's table still has the destroyed one in its groups, and the restart makes every member suspect, so the likely cause is that the others take it for a possible holder again.
- **Not attempted.** A fix. It would relax [the rules for a complete comparison](../docs/protocol.md#when-a-comparison-is-complete), where a mistake gives a wrong 404.
- **Workaround.** Revoke a member that is destroyed, or let a restored member finish its fetch before restarting the others.
- **Tests.** `TestKnownBugRestartDuringARestoreAfterAnOldEviction` is expected to fail. `TestRestoreAfterAnOldEvictionRaisesNoAlarm` is its control, without the restart.
