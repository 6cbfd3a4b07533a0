# Open: a dishonest member that keeps changing its state stops pruning in its groups

- **Found by** a tester, a model that did not write the code, at 42cce5c, as a slow leave. In the simulator, a leave did not end in 30 scaled minutes while a member alternated between `active` and `leaving` every 5 to 50 ms. At 200 ms it ended.
- **Cause.** A deletion needs the challenged group to be the current one, so each change ends the audits of that member's cells. Each new record also counts as a sign of life, so it is not evicted. An unmodified node cannot do this.
- **Rejected, by reasoning.** If each node delayed the re-entries of such a member, it could leave them with different groups for the whole delay, with a few messages, and so stop writes too. An eviction does not help, because the member returns with its next incarnation.
  Accepting 6 proofs that belong to both groups would be right, but changes what a challenge and the prune log say about the group.
- **Effect.** Surplus stays in those cells until the member stops or is revoked. Nothing is lost.
- **Test.** `TestKnownBugFlappingMemberStopsPruning` is expected to fail.
