# K24: the last public member never relayed again after a restart

Found by a tester, a model that did not write the code, at 42cce5c. All writes failed with 1 of 16 members down.

**Cause.** libp2p starts its relay only once AutoNAT has confirmed the node, which only another public member could do.

**Fix.** Every node with NAT traversal serves relays and dial-backs from its start. Only nodes that advertise a public address are asked to relay, and members behind routers can confirm one.
A loop of the transport's own replaces libp2p's AutoRelay, which could not be told to return to a relay or to leave a silent one. A node keeps advertising its last relay until it has another,
and after its own restart asks its previous relays at once. The clock that made AutoRelay renew without regard to wall clocks went with it.

**Tests.** `TestOnlyPublicMemberActsAsRelay` and `TestRelayedNetworkSurvivesTheLossOfARelay` in `test/nat`.

**Cost.** None measured.
