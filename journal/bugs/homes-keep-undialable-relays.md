# Homes keep relays that accept no new connections

- **Found by** a tester, a model that did not write the code, at 2442449. 2 relays with `peers.advertise` lost their port forwarding, and their connections stayed open. After 190 s, 23 of 24 homes still advertised only those. Through a restarted home, 15 of 73 and 29 of 76 writes got 503. Only the relays raised an alarm.
- **Cause.** A renewal does not probe the relay, and a relay with configured addresses never withdraws them.
- **Attempts.** Probing at each renewal does not pass the test: a new reservation on the same connection needs no probe. Probing before every request passes the test. It was not adopted, because one late handshake at a saturated relay would then end a working reservation, and that was not measured.
- **Fix.** The relay knows that its dial-backs fail, and refuses the renewals of homes that have another relay. The home had a working relay after 31 s in 2 of 2 runs. A false alarm costs no home its only relay.
- **Test.** `TestHomeReplacesRelaysThatAcceptNoConnections`. It later showed [a race in this fix](reservations-in-lockstep.md).
