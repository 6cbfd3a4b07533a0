# `fetch --all` exited 0 without asking an evicted newcomer

- **Found by** a model that read [the earlier fix](audit-through-a-starting-gateway.md).
- **Symptom.** A node joined and was evicted while the gateway was away. In the simulator, the gateway then had a lease, but neither its table nor a listing named that node.
  On 10 real processes with a round trip of 100 ms, the first fetch after its restart exited 0 without that node in 5 of 5 runs, and in 0 of 5 with the fix.
- **Cause.** Listings compared only present members, and a node pulls other tombstones only after its catch-up.
- **Fix.** Listings also compare the 256 members that were evicted last. The gateway caches the records that it lacks outside its table, and the command asks each node that 3 members name.
  With 1 or 2 it gives a notice, because a false eviction would excuse a leaver's missing log.
- **Failed attempt.** Failing the audit until the gateway has the tombstone. A tester found that a full gateway never pulls it after an upgrade from 42cce5c, so its audits failed for good, in 3 of 3 runs.
- **Rejected.** Pulling the tombstone for the audit: during a catch-up that adds a former holder which nobody can resolve.
- **Tests.** `TestLogListingRevealsAnEvictedNewcomer` and `TestGatewayWithoutATombstoneAsksTheEvictedNode` in the simulator, `TestFetchAllAsksAnEvictedNodeThatTheGatewayLacks`, `TestListDifferingMembers`, `TestListingComparesOnlyTheLatestEvictions`.
- **Cost.** One field in peer protocol 5, and up to 256 more entries in a listing. An audit through a gateway that lacks such an eviction takes one more round of requests, which lasts 10 s if the node is silent.
