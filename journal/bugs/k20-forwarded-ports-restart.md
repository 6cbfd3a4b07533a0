# K20: a network behind forwarded ports did not recover from a restart

Found by a tester, a model that did not write the code, at 42cce5c. After a restart of 7 members with forwarded ports, none voted after 690 s.

**Cause.** libp2p advertises a router's address only while 4 connected peers observe it. Members withdrew their addresses as their peers stopped, and published
a private-only record at each start. AutoNAT meanwhile called them public, so they took no relay either.

**Fix.** `reachability` states one rule: a public address is withdrawn only for a replacement. The transport starts from the addresses in the node's saved record.
Two small stream protocols replace libp2p's observed addresses and AutoNAT: up to 3 members report the node's IP address and dial each candidate, and what at least half confirm is advertised.
An active node whose dial-backs fail and that has no relay now raises an alarm, also for a wrong `peers.advertise`.

**Rejected.** Lowering libp2p's observer threshold still withdraws the address with the last connection. AutoNAT v1 asks only peers with public addresses and its client does not return the confirmed address.
AutoNAT v2 picks its own peer.

**Tests.** `TestPublicAddressIsWithdrawnOnlyForAReplacement`; in `test/nat`, `TestNetworkBehindForwardedPortsRecoversFromRestart` and `TestActiveNodeThatPeersCannotDialIsNotHealthy`.

**Cost.** Peer protocol 5. Three dial-backs for each candidate address every 2 minutes, instead of one every 15. A joining node with a wrong `peers.advertise` no longer becomes active.
