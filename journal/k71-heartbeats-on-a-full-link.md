# K71: leases lapsed on a saturated link

Found in [the check of 1c66dc2](promise-check-1c66dc2.md), by a model that did not write the code: nobody voted for 40 to 60 s, and reads failed.

**Reproduction.** 16 nodes shared one link of 40 Mbit/s with 1% loss and a queue of 0.6 s, while 48 clients read and wrote records of 200 kB for 60 s. With `hour` = 1m, as in the scenarios, a lease lasts 5 s.
In 3 of 3 runs all 16 had lost theirs after 9 s, and at most one voted again within the run. With the default hour, and so a lease of 5 minutes, all kept voting.

**Cause.** A heartbeat goes first in its connection's queue, but not ahead of the batch being written and the 64 KiB in the kernel. With 120 pairs on one link, a connection moves about 20 kB/s in each direction,
so those bytes take seconds, once for the request and again for the reply.

**Fix.** A heartbeat that has waited a tenth of the lease duration, to a peer with which large messages are moving, makes the transport dial a connection that carries only heartbeats.
A peer that is merely slow to answer gets none, so an overload of processors causes no further handshakes. All 16 voted in every sample of 4 runs, with queues of 0.3 to 1.2 s, and no read failed, against 14 to 25 before.

**Rejected.** A smaller `TCP_NOTSENT_LOWAT` leaves a chunk of up to 32 KiB ahead of the heartbeat, and costs fast links system calls.

**Test.** `TestDelayedHeartbeatsGetAConnectionOfTheirOwn`.

**Cost and limits.** One more socket for each affected pair, in peer protocol 5. Pairs that are connected through a relay or a punched hole get none. Some uploads still get 503 on such a link: 9 to 21 of about 100, against 73 to 89.

**Still failing.** The original emulator was not rebuilt. One full-size run of `lost-files` on a shared link of 240 Mbit/s with 1% loss and a queue of 1 s, on 4 cores of an overloaded machine, held P7,
but missed P2 with 318 reads, and P6. All requests together got 327 replies of 429 and 8 of 503.

**Repetition with a control.** An emulator like the first (one queue of 20,000 packets per second and up to 0.5 s, 40 ms of delay, 1% loss) ran two of the full-size scenarios on 32 rings, once each, on 4 cores of a busy machine.
The scenarios' reads alone need about as much as that link carries, or more.

| Scenario | 42cce5c | With the fixes, and admission for small requests |
| --- | --- | --- |
| `lost-files` | P2 (5,019 reads), P6 and P7 violated; 4,697 of 14,465 reads served | P2 (4,755 reads), P6 and P7 violated; 5,594 of 15,066 served |
| `crash-in-commit`, stopped after 7 minutes without a verdict | 6,870 reads served, 18,561 got 503; 14 of 24 newcomers did not vote within 2 minutes | 9,419 served, 17,016 got 429 and 2,331 got 503; 21 of 24 |

P1, P3, P4 and P5 held in both runs of `lost-files`. With either build, members stopped voting and almost no upload succeeded after the preload, so such an overload is still a collapse.
A tester also found that members behind relays lose their leases on full links, as at 42cce5c: all classes of a circuit share one lane.
`TestKnownBugRequestsFailOnASharedSaturatedLink` is expected to fail. It shows the refused reads and uploads, but not the lost votes or the late pruning.
