# `fetch --all` exited 0 through a gateway with an outdated table

- **Found by** a model that read the code.
- **Symptom.** Right after a restart, a gateway listed 8 of 18 members. On real processes, with 2 joins while the gateway was cut off, 8 of 8 fetches just after the heal exited 0 without the newcomers' logs.
- **Cause.** The command took the gateway's table as complete, but membership spreads by gossip.
- **Fix.** The gateway sends digests of its present members with each request for a listing, and the member names its own in the buckets that differ. If the gateway lacks one, it exchanges tables before it replies.
  The command lists the members again until there is no new one, and fails for any that a member named and the gateway lacks. The same 8 fetches, and 8 after restarts, then asked every member.
  It also needs the gateway's lease within 5 s, because the members on a cut-off side can all be outdated.
- **Tests.** `TestLogListingRevealsNewMembers` in the simulator, `TestFetchAllThroughAGatewayWithAnOutdatedTable`, `TestListDifferingMembers`, `TestFetchOfAllNodesNeedsALease`.
- **Cost.** Two fields in peer protocol 5, 128 digests for each member asked, and at least one more request for the table. An audit through a node without a lease fails, even if its list is complete.
- **Failed attempt.** The lease alone: in 3 of 24 restarts, the list at the first lease still lacked members.
- **Rejected.** One exchange of tables since the start: it misses a short partition, and that peer may have restarted too.
- **Later fixes.** [Evicted members](audit-omits-an-evicted-newcomer.md) are compared too, and [a leaving gateway](audit-through-a-leaving-gateway.md) needs a lease.
