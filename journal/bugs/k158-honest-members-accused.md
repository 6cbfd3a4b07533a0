# K158: audits accused members that changed during them

- **Found by** a model that did not write the code, on real processes.
- **Symptom.** A member that returned during `fetch --all` had "removed its log", after a fetch that exited 0. The second verifier said the same of running nodes.
- **Cause.** Both read the network logs last, so those had members and heads that the prune logs lacked.
- **Fix.** The fetch lists the members again after it has the network logs. In the opposite race, an eviction that has not reached a notary, it fetches that log again, and asks for a repeat after 7 s. The second verifier reads the network logs first.
- **Cost.** One more download of the member table per fetch.
- **Tests.** `TestMemberThatReturnsBeforeTheNotariesAreReadIsAsked`, `TestFetchWaitsForAnEvictionToReachTheNotaries`, `TestSecondVerifierReadsNetworkLogsFirst`.
