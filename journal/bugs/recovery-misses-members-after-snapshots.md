# After two snapshots, a recovery did not see running members

- **Found by** a tester, a model that did not write the code, on real processes.
- **Symptom.** All members ran without `membership/`. Those that had joined since the first snapshot stayed unknown to the gateway, so `network recover` refused for good, or printed them as silent.
  With an outdated ledger, `--force` listed them nowhere, and about 1,000 reads of saved records got 404 while they were paused.
- **Cause.** A node without a table signs incarnation 1, which both snapshots omit, so every peer refused it as retired. Only a peer with a table can correct it. `--force` also discarded the members of the notaries' logs.
- **Fix.** A process that has never held a lease stores such a first record. It has no reach, so it is in no group and on no panel. The member's real record supersedes it, or the usual poll removes it.
  With `--force`, the logged members that the ledger lacks are silent members. The 404 is also closed by [the wait for unlisted members](recovery-from-an-old-ledger.md).
- **Rejected, by reading.** Signing the first record at the floor. It would supersede the active record of any member from an earlier era, so each replaced disk would leave its groups without an eviction.
- **Cost.** An old table can give a starting node a retired joiner without a reach, until that poll. The gateway, and any bootstrap peer between, need this release.
- **Tests.** `TestRecoveryFindsMembersThatJoinedAfterASnapshot`, which has a mutation, and `TestForcedRecoveryListsLoggedMembersAndSharedKeys`.
