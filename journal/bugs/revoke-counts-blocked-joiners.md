# `revoke` counted joiners that could not become active

- **Found by** a tester, a model that did not write the code, at 36f1e66.
- **How it showed.** One ring had 7 founders, and 3 joiners with too little capacity for their certificates. `revoke` of 3 running founders succeeded, 4 members stayed active, and a write got 503.
- **Cause.** `checkRemainingMembers` counted every joiner. The member table does not show that one is blocked or stopped.
- **Fix.** If a ring would depend on joiners, the command has the gateway survey the network. A joiner counts only if it answers and reports no alarm, failed disk, lack of space or leave.
  One that fails afterwards is like an active member that does.
- **Rejected.** Counting only active members: after a large loss, joiners become active only once the lost members are revoked.
  Doing so only for targets that still answer: 3 stolen keys could answer the survey, block every join, and never be revoked. [A later fix](revoke-counts-joiner-with-small-filesystem.md) adopted this, with `--force` for that case.
- **Tests.** `TestRevokeCountsNoBlockedJoiner` and `TestRevokeAfterALossCountsRunningJoiners` in `test/cluster`, and `TestRevokeCountsOnlyJoinersWithoutProblems`.
- **Cost.** One survey, of at most 28 s, if fewer than 7 active members would remain. A full joiner does not count, although with half of its share it would become active.
