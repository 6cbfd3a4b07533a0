# A full member's list of former holders grew until its summaries were rejected

- **Found by** reading; by reading, 42cce5c has it too. The simulator shows it.
- **Cause.** Only a complete comparison dropped former holders, and a full member completes none. Peers reject a report with over 256, and the ledger, in memory and on disk, grew with each exit.
- **Fix.** Beyond 256, a comparison that lacks only space drops the list. Until one completes, the node reports that cell as an emptied disk does: suspect, and without history.
  Rules 1 and 2 count it as they did when it was silent, but peers can fetch its records. It keeps its absent votes.
- **Failed attempt.** Treating that as a loss of records ended the member's absent votes until it had space.
- **Tests.** `TestFullMemberBoundsItsFormerHolders`, `internal/voting/overflow_test.go`, three mutations.
- **What remains.** The member is one of the 4 faulty holders that rule 2 allows. The limit counts members, and the ledger has an element for each of their incarnations.
  A member whose comparisons stay incomplete for another reason than space still exceeds it: `TestKnownBugIncompleteMemberNamesTooManyFormerHolders`. A reviewer, a model that did not write the code, showed that on the ledger.
