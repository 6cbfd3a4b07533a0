# Home nodes stayed on their relays after one failed hole punch

Found by a tester, a model that did not write the code, in the fixes for NAT traversal. No request failed.

**Symptom.** A new or restarted home node had no direct connection to other homes, as at 42cce5c. An outage of 6 s replaced punched connections with circuits, which was new.

**Cause.** libp2p punches only when a circuit opens. The node may not know its public address yet, and after an outage a retired socket probably still has the same ports.

**Fix.** The end that accepted a circuit repeats the punch 3 times, 10 s apart.

**Test.** `TestFailedHolePunchIsRepeated` and `TestFailedHolePunchBacksOff` cover the schedule. In one run each of the tester's scripts, a newcomer had 6 of 8 direct connections instead of 0, a restarted node 6 of 7 instead of 0, and an outage cost none.

**Cost.** Up to 4 times the dials between routers that allow no punch, in the first minutes of a circuit.

## Founders without forwarded ports

A newcomer still reached only 0 to 4 of 8 such homes directly, against 8 at 42cce5c.

**Cause.** libp2p's swarm joins a punch to a pending dial of the same address. A founder's address in the network file is the one to punch, and its ordinary dial leaves from another port.
So only one end dialed from its listening port. In the later attempts, the log shows that end unable to bind the same ports, while the other timed out. That fits a half-open socket behind a router
whose entry still has the sequence numbers of the first attempt. Linux keeps such an entry for 2 minutes after its last packet. The routers' tables were not examined.

**Fix.** An end refuses a punch while it dials the peer or has no public address, so that neither dials. The punch is repeated after 2, 10 and 10 s, then after 150 s, 10 minutes and each hour while the circuit lives.

The newcomer then reached 8 of 8 homes in 2 runs with such founders and in 1 without, and a restarted node 7 of 7.

**Test.** `TestHolePunchIsRefusedUnlessThisEndCanDial`. **Cost.** One more attempt per hour for each pair whose routers allow no punch.
