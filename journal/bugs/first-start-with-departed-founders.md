# After the loss of every table, `first-start` waits for founders that have left

- **Found by** a tester, a model that did not write the code, at 3940a40.
- **How it showed.** 3 of 7 founders had left a network of 9. All 9 lost `membership/`, got `first-start` and restarted. Nobody voted, and neither the status nor the manual named the remedy. Reads worked.
- **Cause.** The departures were only in the tables. The network file makes those founders active again, and the 4 others are short of two thirds of their panels.
- **Why no rule avoids it.** The nodes see the same at the first start of a network in which 3 founders are cut off, with any number of newcomers. If joiners or fewer founders were enough for a lease, both sides could start, and answer 404 for each other's records.
  Only the authority's signature can stand in for the lost departures.
- **Changed.** The status of such a node and the manual now say to revoke those founders, which ends the stall. A newcomer in a partition shows the same status, so it excludes founders that are only cut off.
- **Fix.** [`network recover`](../decisions/network-recovery.md) makes only running members active.
- **Tests.** `TestRevocationOfDepartedFoundersCompletesAFirstStart`. `TestRecoveryDoesNotWaitForDepartedFounders`.
