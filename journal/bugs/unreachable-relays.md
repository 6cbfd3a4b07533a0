# Two ways to advertise addresses that some members cannot dial

Found by a tester, a model that did not write the code, by reading the fixes for NAT traversal.

**An undialable relay.** A node asked any connected member with a public address, also through a punched hole. If that address was wrong or not forwarded, so was the node's address through it.
Now it first dials the member from a new port, unless its connection was dialed that way. `TestUndialableMemberIsNoRelay` failed without that. It costs one handshake for such a reservation.

**Only IPv6.** A confirmed IPv6 address replaced the relays, so members without IPv6 lost the node. This needs an IPv6 entry in `peers.listen`. Such a node now keeps two relays that have IPv4.
`TestConfirmedIPv6AddressDoesNotReplaceRelays` tests the rule; it was not run on real processes. It costs two slots for each such node.
