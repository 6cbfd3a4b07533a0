# Home nodes chose two relays without IPv4

- **Found by** a tester, a model that did not write the code, at 9f7c061. Up to 9 of 12 homes on dual-stack lines advertised only IPv6 circuits, and 1 to 3% of the writes through members without IPv6 got 503, with no alarm.
- **Cause.** Only a node that was itself public by IPv6 required IPv4 of its relays.
- **Fix.** At most one of a node's two relays may lack IPv4, unless no member has a public IPv4 address. Each renewal checks that again.
- **Test.** `TestOneReservationIsKeptForARelayWithIPv4`. On processes, none of 20 such homes had only IPv6 relays, and all 240 writes succeeded (1 run).
- **Cost.** A node that gets no slot on a relay with IPv4 has one relay instead of two.
- **Limit.** Members without IPv6 cannot dial such a node, so it [raises an alarm](only-an-ipv6-relay-raised-no-alarm.md).
