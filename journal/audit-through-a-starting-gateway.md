# `fetch --all` could use the outdated table of a node that had just started

- **Found by** a model that read the code.
- **Symptom.** Right after a restart, a gateway listed 8 of 18 members. On loopback the list was complete before `fetch --all` had started, so no short audit was seen there. With a slower network it would exit with 0.
- **Cause.** The command did not check whether the node had been in contact with the network.
- **Fix.** It waits up to 5 s for the node's lease. Without one it fetches what it can, and exits with 1.
- **Test.** `TestFetchOfAllNodesNeedsALease`, against a mock gateway.
- **Cost.** An audit through a node without a lease fails, even if its list is complete.
- **Limit.** Membership spreads by gossip, and a lease does not prove a complete table. In 3 of 24 restarts, the list at the first lease still lacked members that had joined within the last seconds. A later run fetches their logs.
  `TestKnownBugLeasePrecedesTheListOfNewMembers` is expected to fail.
