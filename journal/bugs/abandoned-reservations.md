# Abandoned reservations filled every relay

Found by a tester, a model that did not write the code, in the fix for [a paused relay](k22-paused-relay.md). 42cce5c does not have it.

**Symptom.** After two of three relays had paused for 12 s, a relay that no node advertised refused everybody, and a new home node could not join.

**Cause.** A node leaves a silent relay, but libp2p's relay counts a reservation until its holder has no connection left. Neighbours stay connected.

**Fix.** The relay counts its 32 slots itself. Once they are all taken, it gives away those that have not been renewed for 75 s on its monotonic clock.

**Rejected.** Retiring the connection frees nothing if its replacement is open before it closes, and misses a request that the relay grants after its sender's timeout.

**Tests.** `TestAbandonedReservationFreesItsSlot` and `TestReservationIsRenewedUntilTheRelayRefuses`.

**Cost.** A renewal every 30 s instead of 60. An abandoned slot is unavailable for up to 75 s.
