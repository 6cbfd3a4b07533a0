# Home nodes stayed on their relays after one failed hole punch

Found by a tester, a model that did not write the code, in the fixes for NAT traversal. No request failed.

**Symptom.** A new or restarted home node had no direct connection to other homes, as at 42cce5c. An outage of 6 s replaced punched connections with circuits, which was new.

**Cause.** libp2p punches only when a circuit opens. The node may not know its public address yet, and after an outage a retired socket probably still has the same ports.

**Fix.** The end that accepted a circuit repeats the punch 3 times, 10 s apart.

**Test.** `TestFailedHolePunchIsRepeated` covers the schedule. In one run each of the tester's scripts, a newcomer had 6 of 8 direct connections instead of 0, a restarted node 6 of 7 instead of 0, and an outage cost none.

**Cost.** Up to 4 times the dials between routers that allow no punch, in the first minutes of a circuit.

**Open.** A newcomer still reaches few homes directly if they are founders, listed at ports that are not forwarded: 0 of 8 after 45 s and 3 of 8 after 90 s, against 8 of 8 at 42cce5c. The others stay on circuits.
The cause is not known. Removing the peer's addresses before each repetition, so that no ordinary dial precedes it, gave 1 of 8. It is a race, and has no test.
