# `revoke` through the revoked node succeeded and reached nobody

- **Found by** a tester, a model that did not write the code, at f30fe8d.
- **Cause.** The node applied its own revocation first, and members took no other record than its own from a sender that was not present. The gateway answered 204 before any member had it.
- **Fix.** Revocations are accepted from any sender, and the gateway answers 204 only once another present member has saved them.
- **The same mistake,** by reading: `revoke` exited with 0 after it had failed to import the member table, although it then checks no ring and can miss certificates of a key. It counted members as remaining whose revocations were only in the network file. `admit` issued a certificate for a revoked key if the ledger lacked the revoked one.
- **Tests.** `TestRevokeSucceedsOnlyIfAnotherMemberHasIt`, `TestUndeliveredRevocationsCount`. The failed import has none.
- **Cost.** One save on the gateway's panel per 192 revocations. A gateway that reaches no member answers 409, but keeps the revocations.
