# A full member's list of former holders grew until its summaries were rejected

- **Found by** reading; by reading, 42cce5c has it too. The simulator shows it.
- **Cause.** Only a complete comparison dropped former holders, and a full member completes none. Peers reject a report with over 256, and the ledger, in memory and on disk, grew with each exit.
- **Fix.** Beyond 256, a comparison that lacks only space drops the list. Until one completes, the node reports that cell as an emptied disk does: suspect, and without history.
  Rules 1 and 2 count it as they did when it was silent, but peers can fetch its records. It keeps its absent votes.
- **Failed attempt.** Treating that as a loss of records ended the member's absent votes until it had space.
- **Tests.** `TestFullMemberBoundsItsFormerHolders`, `internal/voting/overflow_test.go`, three mutations.
- **What remains.** The member is one of the 4 faulty holders that rule 2 allows. The limit counts members, and the ledger has an element for each of their incarnations.

## Members that are not full

- **Found by** a reviewer, a model that did not write the code. A member whose comparisons failed or stayed incomplete still exceeded the limit. If a whole group did, its members rejected each other's summaries.
- **Fix.** A summary with over 256 names leaves out the members that have left or are revoked, and then evicted ones, and reports the cell as an emptied disk does. The ledger keeps them all for the node's own verdicts.
- **Tests.** `TestGroupResolvesMoreFormerHoldersThanAReportHolds` replaces the known-bug test, `TestSelectRecoverable`, one mutation.
- **What remains.** Such a member's ledger grows with each exit until it completes the cell.
