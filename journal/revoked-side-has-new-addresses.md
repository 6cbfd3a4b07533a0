# Open: a revoked side is not notified if both sides have new addresses

- **Found by** the model that wrote [the probe of revoked members](revoked-side-is-never-told.md), by reading it. Reproduced in the simulator only.
- **How it showed.** 5 of 12 members are cut off and revoked, and all 12 change their addresses. Ten departure timeouts after the heal, the 5 still acknowledge a write that only they hold. If they keep their addresses, they learn of the revocation.
- **Cause.** Neither side has a current address of the other, so for both the partition continues. The same follows if the members that the revoked side knew have left.
- **Rejected.** Stopping a side that reaches nobody else: it [cannot tell this from a loss](k8-revoked-side-loses-writes.md). A fix needs an address that outlasts the members', and none was attempted.
- **Workaround.** Add a member to `peers.bootstrap` of the revoked nodes, and restart them.
- **Test.** `TestKnownBugRevokedSideWithNewAddressesIsNotNotified` is expected to fail.
