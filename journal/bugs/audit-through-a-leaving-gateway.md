# `fetch --all` skipped its lease check on a leaving gateway

- **Found by** a model that read the code.
- **Symptom.** On real processes, a leaving gateway whose peers had stopped got no warning that its member table may be outdated. That run still failed, for the silent members.
- **Cause.** The command inferred the lease from `not_voting_reason`, which names a failed disk or the node's state first.
- **Fix.** The status has `lacks_lease`, whatever the state.
- **Tests.** `TestLeaverReportsTheLackOfALease` in the simulator, and `TestLeavingGatewayNeedsALease`.
- **Cost.** `--all` also fails through a node that has lost its lease by a departure, a revocation or a failed disk.
