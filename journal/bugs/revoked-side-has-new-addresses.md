# Partly open: a revoked side is not notified if both sides have new addresses

- **Found by** the model that wrote [the probe of revoked members](revoked-side-is-never-told.md), by reading it.
- **How it showed.** 5 of 12 members are cut off and revoked, and neither side has a current address of the other at the heal. The 5 go on acknowledging writes.
  That held even if they had a current member in `peers.bootstrap`: on real processes, 41 of their 41 records got 404.
- **Cause.** A node dialed its bootstrap peers only while it had no lease. And a revoked node that had found the network told nobody on its side.
- **Fix.** Once per lease, a node with a lease exchanges tables with each bootstrap peer that is unknown, evicted or silent, and with every present one while most of its panel is silent.
  During its hand-over, a revoked node sends a member's record and their revocations to the revoked nodes that are connected to it. So one address on one node is enough: on real processes, 56 of 56 records got 200.
- **Failed attempt.** With the probe alone, the rest of the side stayed unaware in 2 of 10 scripts, because it had dropped the informed node from its panels. A side that had evicted the others found no member to hand over to.
- **What remains, and why no rule avoids it.** Suppose that no node has an address, in its table, network file, certificate or configuration, at which a node of the other side accepts connections.
  Then no message crosses, and each side sees exactly what it saw during the partition. [The argument for a partition](k8-revoked-side-loses-writes.md) applies unchanged: the revoked side cannot tell this history from the loss of the others, after which it must save writes,
  and the others cannot tell it from the loss of the revoked members, after which they must answer 404. A timeout would end one of those two guarantees. Only a service with a permanent address, which the network does not have, could carry the revocation.
- **Tests.** `TestRevokedSideWithLeasesDialsItsBootstrapPeer`, `TestBootstrapPeersThatNeedAProbe`. `TestKnownBugRevokedSideWithNewAddressesIsNotNotified`, in which no such address exists, is expected to fail.
- **Cost.** One dial per lease to each bootstrap peer or certificate contact that is evicted, silent or no longer in the table.

## Independent check

A model that did not write the argument checked it.

- **The 404 is refuted.** The others need not treat the revocation as a loss, and [now answer 503](../decisions/pending-revocations.md).
- **The missing notification is confirmed.** Without an address no message crosses, whatever it contains. A public rendezvous service or a DNS name is a bootstrap peer by another name, and the same fault can remove it.
  Certificates that expire would stop the revoked side, but also every network whose authority is offline. A side that stopped after a long silence of the others would also stop after their loss, with only 2 of a group down.
