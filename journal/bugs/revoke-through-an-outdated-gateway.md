# `revoke` left 4 members if its gateway had been paused or was restarting

- **Found by** a tester, a model that did not write the code, on real processes at 9f7c061.
- **Symptom.** 3 of 10 founders had left, and the revocation of 3 more took effect. No upload was saved afterwards. A second tester got the same through a gateway that was cut off and evicted.
- **Cause.** A gateway that was paused during the leaves still listed the leavers as active, within its lease. And if the command could not get the table, it sent the revocations unchecked.
- **Fix.** The command has the gateway exchange tables with its panel, or with the joiners if the panel is lost. Unless that and the import succeed, it sends nothing.
  In 3 reruns of each case, 7 members stayed active.
- **Tests.** `TestSyncMembersFindsAMissedLeave` and `TestLastSurvivorSyncsWithAJoiner` in the simulator. `TestRevokeFailsAfterAFailedImport` required the unchecked delivery, and now forbids it.
- **Cost.** The route `POST /v1/members/sync`, so the command delivers nothing through a gateway of an earlier release. A silent member of the panel adds 5 s.
- **Second symptom.** Members that are cut off together can share an outdated table. They cannot be told from the survivors of a loss, whose revocations must succeed.
- **Second fix.** They need not be told apart: in both cases a silent member is no evidence that a ring keeps 7. The command now probes the members that would remain, 32 at a time, and counts those that answer.
  `TestRevokeCountsOnlyMembersThatAnswer` and `TestPartitionedMembersCountOnlyEachOther` replace the test that expected `SyncMembers` to fail.
- **Rejected.** Counting silent members once a majority has answered: only the other side may know of a leave.
- **Cost.** A revocation that relies on a stopped member for its 7 needs `--force`. A silent member among those probed adds 5 s.
