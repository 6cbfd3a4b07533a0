# Two slow forwarders delayed uploads by 20 s, and failed them

- **Found by** a model that did not write the code, on 205 nodes. With 2 members of a group on uplinks of 1 Mbit/s, a forwarded upload of 4 MiB took 17 to 22 s, and up to 14 of 24 small ones got 429. Direct uploads took about 1 s at most.
- **Cause.** A ping does not show a slow uplink, so such a member could rank first. A forwarder that had reported the write got no hedge. Two refusals failed the upload, although 2 members may be faulty.
- **Fix.** A write that stays unanswered for 0.5 s, 4 times the usual latency and 7 times its first hop goes to a second member, and then to a third. As with other hedges, only one write at a time may, and small ones that were overtaken. If the later forwarder succeeds promptly, the earlier ones are marked late: their other writes are hedged too, and they rank last for 30 s. Only a third refusal gives 429.
- **Not built.** A fall-back to the direct write costs 7 handshakes, which is what [collapses](../decisions/write-path.md) an overloaded network. A forwarder cannot refuse in time, because an idle one has no estimate of its uplink.
- **Result.** `slow_forwarder_fails_uploads.py` found delays of 4 to 22 s through 4 of 20 gateways before, and none of 3 s through 50 after.
- **Cost.** The first upload through 2 slow forwarders still takes 1 s longer. A write to a group with slow disks can be forwarded 3 times, and an overloaded group refuses 3 requests instead of 2. A large write that waits for hung disks keeps the one hedge from other large writes until it ends.
  Ordinary requests on 12 nodes that share 3 cores, in 3 alternating runs of `bench upload` and `bench read` with 64 clients, and with this and the neighbouring fixes of batch reads, paused members and K135:

  | Requests per second | Before | After |
  | --- | --- | --- |
  | Uploads of 4 KiB | 3,165, 2,774, 3,243 | 3,127, 2,930, 2,857 |
  | The same, forwarded | 2,752, 2,504, 2,657 | 2,795, 2,825, 2,478 |
  | Forwarded uploads of 4 MiB, 900 MiB in all | 19.8, 21.2, 20.0 | 20.5, 19.6, 18.3 |
  | Reads of 4 KiB | 18,604, 19,181, 18,398 | 18,157, 21,079, 21,692 |

  The rows of 4 KiB precede the condition on the first hop. Without it, busy processors caused hedges, and a burst of 400 MiB fell from 17.1 to 14.7 uploads of 4 MiB a second. With it, that is 18.5 and 18.2.
- **One refusal counted three times.** A model that did not write the fix found that 0.1 to 1% of the uploads still got 429, with 2 of 14 members at 1 Mbit/s and 5 MB/s of uploads. A slow member refused a hedge at once, which abandoned the running forwarder, and it got the hedges of the next two attempts too. Now a refusal does not end the wait while another forwarder is pending, and a member that has refused is not asked again. The cost is that such a write waits for the pending forwarder, or for its timeout, once 3 members have been asked.
- **Slow relays.** In that workload, about 1.5% of the uploads still took 3 to 10 s, also without forwarding. A scatter has few hedges, and a relay became late only when one of its own parts was overtaken. If all hedges went to the first slow relay, the second kept its parts until a timeout of 1 to 9 s.
  An overtaking hedge now counts against every relay that has not replied at all, which alone cut the simulator's slowest upload from 1.03 to 0.22 s. Such a relay is also marked late, and up to 2 late members relay nothing for 30 s, which cut the following uploads from 0.22 to 0.01 s.
  `slow_members_refuse_forwarded_uploads.py`, one run each:

  | Uploads over 3 s; the slowest | Before | After |
  | --- | --- | --- |
  | Direct | 30 of 1,951; 9.5 s | 0 of 2,637; 0.2 s |
  | Forwarded | 13 of 2,135; 8.5 s | 0 of 2,591; 1.0 s |

  The cost is that a member which is marked by a passing stall leaves its share of the relaying to the others for 30 s. At a round trip of 80 ms, the simulator's slow relays are seldom marked, and its uploads take 0.6 s either way.
- **Tests.** `TestTwoSlowUplinksDoNotDelayLargeUploads`, `TestOneHedgeShowsThatAllSilentPeersAreLate`, `TestRefusedHedgeDoesNotAbandonARunningForwarder`, `TestSlowForwardersAreBypassed`, `TestTwoRefusingForwardersFailNoWrite`, `TestSlowGroupGetsFewHedges`.
