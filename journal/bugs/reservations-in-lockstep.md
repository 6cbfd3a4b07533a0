# K104: a home returned to two undialable relays every 31 s

- **Found by** `TestHomeReplacesRelaysThatAcceptNoConnections`, which took 44, 75 or 106 s, or timed out. The test was right, and is unchanged.
- **Cause.** A relay whose dial-backs fail [refuses homes that have another relay](homes-keep-undialable-relays.md). A home's two `keepReservation` loops start together and have the same timers, and each decided on `frameNoOtherRelay` without regard to the other's pending request. The logs of slow runs show this cycle:
  1. Both renewals leave within one round trip. Each counts the other reservation, so both are refused.
  2. After 1 s, the loops ask the same two relays, which are advertised or connected and so come first. Neither request sees a reservation, both claim priority, and both are granted.
  3. The loops hold both reservations for 30 s, and never ask the third relay.

  The cycle ended only if one answer arrived before the other request left. That is usual with a round trip under 1 ms, so the test mostly passed. With an answer delayed by 50 ms it never happened.
- **Wrong guess.** 3b71b492 changed the member cache shortly before the failures were noticed. The test fails as often with it reverted.
- **Fix.** `claimPriority` gives priority to one pending request for a new reservation at a time. The other request is refused, and its loop continues with the next candidate. The renewal of an only reservation always has priority.
- **Not built.** A mutex around each request would also prevent step 1, but a paused relay would delay the other reservation by its timeout. Jitter would only make the cycle less probable.
- **Cost.** Step 1 remains: for 1 s the home has no reservation, and keeps advertising its last relay. A request without priority that a full relay refuses is repeated after the search's backoff of 1 to 8 s.
- **Test.** `TestOnlyOnePendingReservationHasPriority`, with two mutations.

Runs of the namespace test at f9a6f465, side by side on 2 cores of a loaded machine. The rows of one batch had alternating starts.

| Batch | Code | 44 s | 75 s | 106 s | Timeout |
| --- | --- | --- | --- | --- | --- |
| Debug logs | 3b71b492 reverted | 24 | 1 | 2 | 3 |
| Debug logs | Before the fix | 25 | 2 | 1 | 2 |
| Unmodified | 3b71b492 reverted | 19 | 2 | 0 | 9 |
| Unmodified | Before the fix | 19 | 4 | 1 | 6 |
| Unmodified | Fixed | 30 | 0 | 0 | 0 |
| Debug logs, 50 ms of sleep in `AllowReserve` | Before the fix | 0 | 0 | 0 | 20 |
| The same, in a later batch | Fixed | 20 | 0 | 0 | 0 |

A later check ran 12 copies at once beside 6 busy loops on 3 cores: all passed in 45 s. `TestOpenLoopQueuesRequestsBeyondPendingLimit`, which a review suspected for its sleep, passed 100 of 100 there.
The sleeps in `TestTestersWithoutIPv4DoNotRejectAnIPv4Address` and in the test of the emulated disk precede a fault, so a slow machine makes those tests easier and cannot fail them.

## No route between two public hosts

`TestHolePunchingReplacesTheRelay` failed once at c49d1e10, in its set-up: a public node got "no route to host" from another on the same bridge. 154 other namespaces were deleted during that run. The ARP table had not overflowed. The suspected cause, not reproduced, is that the kernel enabled the bridge port late. `addPublicHost` now waits until the port forwards.
