# Second reservations left other homes without a relay

- **Found by** a tester, a model that did not write the code, at 9f7c061. With 2 of 4 relays killed, 5 to 8 of 58 homes had no relay for the rest of the run, and writes got 503, although the other two had 64 slots.
- **Cause.** A relay could not tell a member's first reservation from its second, and no member gave a second one up.
- **Fix.** A member says when a reservation would be its only one. A full relay then gives it the slot of a member that advertises two relays.
  That member stays reachable until its next renewal, and has the same priority if its record was out of date. A relay without IPv4 does not count as a replacement for one with it.
- **Test.** `TestFullRelaysServeAMemberWithoutAnotherRelay`, `TestOnlyASecondReservationIsTransferred`, `TestRelayWithoutIPv4IsNoReplacement`. In the tester's case, every home had a relay and no request failed (1 run).
- **Cost.** One frame type in peer protocol 5. A relay also serves the displaced members until they withdraw its address, up to 30 s later.
