# K71: leases lapsed on a saturated link

Found in [the check of 1c66dc2](../decisions/promise-check-1c66dc2.md), by a model that did not write the code: nobody voted for 40 to 60 s, and reads failed.

**Reproduction.** 16 nodes shared one link of 40 Mbit/s with 1% loss and a queue of 0.6 s, while 48 clients read and wrote records of 200 kB for 60 s. With `hour` = 1m, as in the scenarios, a lease lasts 5 s.
In 3 of 3 runs all 16 had lost theirs after 9 s, and at most one voted again within the run. With the default hour, and so a lease of 5 minutes, all kept voting.

**Cause.** A heartbeat goes first in its connection's queue, but not ahead of the batch being written and the 64 KiB in the kernel. With 120 pairs on one link, a connection moves about 20 kB/s in each direction,
so those bytes take seconds, once for the request and again for the reply.

**Fix.** A heartbeat that has waited a tenth of the lease duration, to a peer with which large messages are moving, makes the transport dial a connection that carries only heartbeats.
A peer that is merely slow to answer gets none, so an overload of processors causes no further handshakes. All 16 voted in every sample of 4 runs, with queues of 0.3 to 1.2 s, and no read failed, against 14 to 25 before.

**Rejected.** A smaller `TCP_NOTSENT_LOWAT` leaves a chunk of up to 32 KiB ahead of the heartbeat, and costs fast links system calls.

**Test.** `TestDelayedHeartbeatsGetAConnectionOfTheirOwn`.

**Cost and limits.** One more socket for each affected pair, in peer protocol 5. Pairs that are connected through a relay or a punched hole get none, and rely on the send window. Some uploads still get 503 on such a link: 9 to 21 of about 100, against 73 to 89.

**Still failing.** The original emulator was not rebuilt. One full-size run of `lost-files` on a shared link of 240 Mbit/s with 1% loss and a queue of 1 s, on 4 cores of an overloaded machine, held P7,
but missed P2 with 318 reads, and P6. All requests together got 327 replies of 429 and 8 of 503.

**Repetition with a control.** An emulator like the first (one queue of 20,000 packets per second and up to 0.5 s, 40 ms of delay, 1% loss) ran two of the full-size scenarios on 32 rings, once each, on 4 cores of a busy machine.
The scenarios' reads alone need about as much as that link carries, or more.

| Scenario | 42cce5c | With the fixes, and admission for small requests |
| --- | --- | --- |
| `lost-files` | P2 (5,019 reads), P6 and P7 violated; 4,697 of 14,465 reads served | P2 (4,755 reads), P6 and P7 violated; 5,594 of 15,066 served |
| `crash-in-commit`, stopped after 7 minutes without a verdict | 6,870 reads served, 18,561 got 503; 14 of 24 newcomers did not vote within 2 minutes | 9,419 served, 17,016 got 429 and 2,331 got 503; 21 of 24 |

P1, P3, P4 and P5 held in both runs of `lost-files`. With either build, members stopped voting and almost no upload succeeded after the preload, so such an overload is still a collapse.
A tester also found that [members behind relays lose their leases](relayed-leases.md) on full links.

## The feedback behind the collapse

16 processes shared one link of 20 Mbit/s with a queue of 0.5 s and 1% loss. Clients sent 150 reads and 10 uploads of 32 kB per second, about twice what it carries. A trace of every call showed three loops:

1. Pings waited behind up to 128 KiB in a socket that moved 10 kB/s, so every peer looked stalled. A read then gave up its turn and asked all holders, and their replies lengthened the queues.
2. Admission always allowed 32 reads and 2 MiB of uploads per node. On a sixteenth of the link, those uploads needed over a minute, so all of them timed out after they had used it.
3. Hedges and retries followed fixed timers of at most 4 s, while a reply took 10.

**Fix.** Slow connections have a [send window](relayed-leases.md), so a ping waits for about one round trip. Above a congestion of 150 ms, the admitted amounts shrink, hedges and retries wait, and a request without enough replies gets 429.
A node whose lease is too short for a dial on a full link opens its heartbeat connections as soon as large messages move.

| Default lease, one run each | Reads: 200 / 429 / 503 | Uploads: 201 / 429 / 503 |
| --- | --- | --- |
| Send window only, 40 s | 3,760 / 2,030 / 292 | 2 / 151 / 237 |
| With admission, 50 s | 4,834 / 2,854 / 0 | 119 / 393 / 1 |

The entry node holds 7 of 16 records itself. `lost-files` ran once per build on the emulator above, on 3 cores, which were the limit rather than the link: 6,741 GETs got 200 and 178 got 503, against 2,182 and 1,576 at f30fe8d.
Its preload saved 217 of 333 records against 294, on a host with other load.

**Tests.** `TestOverloadOfASharedLinkGivesNo503`, `TestCongestionReducesTheAdmittedBytes`, `TestShortLeaseGetsAHeartbeatConnectionBeforeAnyDelay`.

**Cost.** A shortage of CPU is a congestion too, so 429 comes sooner there, and a real outage during a congestion is reported as 429. A lease of under 15 s costs a socket for each distant panel member while records move.

**Still open.**

- Both builds violate P2, P6 and P7 in `lost-files`. P2 counts a 429 as a failure, so no build can hold it while the reads exceed the link.
- With a lease of 5 s and a round trip that jumps from under 1 ms to 1 s, 13 of 16 members lost their leases in the first seconds. They had new ones within 10 s, but did not finish catching up while the load lasted.
  Dialing a heartbeat connection at 50 ms of queueing saved 5 more of them, and was not kept. `TestKnownBugShortLeaseLapsesWhenALinkSaturates` shows the late dial, and is expected to fail.
- Where only large messages queue and pings do not, a full link looks like hung disks, and requests still get 503.

**The last case is fixed** with [the flow controller](../decisions/flow-control.md): `TestSharedLinkOnWhichOnlyBodiesQueueGivesNo503`.
