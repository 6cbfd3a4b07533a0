# A dishonest member that kept changing its state stopped pruning in its groups

- **Found by** a tester, a model that did not write the code, at 42cce5c, as a slow leave. In the simulator, a leave did not end in 30 scaled minutes while a member alternated between `active` and `leaving` every 5 to 50 ms. At 200 ms it ended.
- **Cause.** Each change ended the audits of that member's cells, in three places:
  1. the commit rule needed the challenged group to be the current one;
  2. a prover checked the group again after its read;
  3. the scheduler started no small audit within 100 ms of any change of the view.
- **Fix.** The commit rule counts the provers that are in each key's present group, and the outcome logs that group if it differs. After its read, a prover checks only that it is still in the group and may vote. The scheduler's delay starts at most once in 200 ms.
  P4 is as strong as before: 6 members of the current group have proved the key, by the pruner's view and each by its own.
- **Wrong guess.** We expected the first change to suffice. With it alone the leave still did not end, at periods of 7 and 30 ms.
- **Rejected, by reasoning.** If each node delayed the re-entries of such a member, it could leave them with different groups for the whole delay, and so stop writes too. An eviction does not help, because the member returns with its next incarnation.
- **Limit.** A prover still needs the challenged group when the challenge arrives, so such a member causes retries.
- **Tests.** `TestFlappingMemberDoesNotStopPruning`, `TestSelectDeletions`, `TestAuditIsCheckedAtDeletion`, `TestVoteIsCheckedAfterDiskAccess`.
