# One flow controller for reads and uploads

## Problem

A request passed up to 7 controllers, each of which saw one queue. None saw a path, and none saw another node's writes. Six rows of the known issues followed from that.

| Before | Saw | Now |
| --- | --- | --- |
| `stripe.LinkQueue`, 3 instances | The link's rate, while requests wait | `flow.Link` |
| `uplinkTurn`, `hedgeSlots` | Which copies or hedges may still be on the link | Its rule for overtaken messages |
| `suspensionTracker`, and the suspended bytes of `LinkQueue` | Requests that wait for disks | The service time in each sample |
| `pendingWriteTable` | This node's writes on each member's disk | A path's window and credit |
| `uploadTable.storingBytes` | Assembled records that wait for the disk | `flow.Backlog` |

## Design

`flow.window` is the only estimator. A sample is the bytes that a queue delivered while one request was in flight, and that request's latency, as in BBR.
The window is what the queue delivers in a target delay plus 3 service times, and grows at most threefold per round trip. It has three uses:

| Queue | Target | Initial window | Service time |
| --- | --- | --- | --- |
| A link, for uploads, first requests of reads, and large reads | 0.2 s and 10 round trips, at most 1 s | 2 MiB, 32 requests, 6 MiB | The reported time on the peer's disk. For a transfer whose parts show no queue, its whole duration. |
| The path to a member | 2 s | 512 KiB | The least latency since it was idle |
| A member's disk, whose window is divided among its senders as credit | 4 s | 32 MiB for each sender | The same |

- **Overtaking.** As in TCP's RACK, a message leaves the link's window once a later one has arrived and it is twice as old as the tail latency. It then counts only on its path. A read is hedged if it has been overtaken, twice while the link has room, and as a probe of a silent link.
- **Refusal.** A request waits in order of arrival, and is refused once the estimate of its end exceeds its deadline. A member refuses a write behind 16 s of backlog, or behind 32 MiB on a disk that has stopped. Its senders then refuse for a second without sending.
- **Cost.** A path exists only while a write uses it. One task reviews the waiters every 100 ms while there are any, where each waiter scanned the queue every 250 ms. A receipt has a credit only while the disk is slow.

## Results

`TestTwiceTheLoadGivesSteadyThroughputAndEarlyRefusals`, in the simulator: the successes as a share of the capacity, and the p95 of the time to a 429, over 30 s after 30 s of load.

| Bottleneck | Before | After |
| --- | --- | --- |
| One uplink, small uploads; one downlink, small or large reads | 1.00, at once | 1.00, at once |
| A relay to 4 of the group | 0 saved, and 561 got 503 | 1.00, at once |
| All uplinks, records of 70 kB (3 seeds; 20 seeds) | 0.77 to 0.94, 5 to 5.8 s, 2 to 28 got 503 | At least 0.93, at once, no 503 |
| The disks of a group, through 5 gateways | 0.30, no 429, and 1,864 got 503 | At least 0.93 in 20 seeds, at once |
| The same with forwarded writes | 0.00, 25 s, and 868 got 503 | At least 0.93 in 20 seeds, under 1 s |

Single refusals still take up to 14 s. The test counts from the first group of receipts to the last, because one sync ends 105 writes: a fixed interval gave 0.88 where that gives 0.91.
Of a burst of 600 large reads on full uplinks, about 535 now succeed, where the test requires 480.

On processes the limit is the CPU: `fenwick bench upload --nodes 8 --size 4KiB --interface http --overload`, on 3 cores of a busy machine, which the generator shares.
The figures are the throughput at twice the load as a share of the peak, for each run. Only rows of one series alternated.

| Series | Build | Share |
| --- | --- | --- |
| 1 | Target delay of 1 s; 150 ms | 0.70, 0.54; 1.07, 1.20, of a lower peak |
| 2 | The earlier controllers; 0.2 s and 10 round trips | 0.72, 0.62, 0.93; 0.69, 0.69, 0.97 |
| 3 | That again; **with the round trip from before the overload**; a fixed 0.2 s | 0.75, 0.93, 0.79; **0.96, 0.87, 0.90**; 0.94, 1.06, 0.85 |

A request in flight polls and sets timers, while a waiting one sleeps, so a short target helps. But the overload itself raised the round trip, and with it the target.
**So 90% is met only on average.** The last run with a fixed target also had 1,303 late refusals and 48 other failures, whose cause I did not find; the chosen build had none.
The generator holds at most 8,192 requests, which is 2 s of queue, so most of the excess waits in it and is never refused.
Admission takes 2.9 to 3.6% of a node's CPU time at the peak, against 2.6% before. The whole upload took 0.50 to 0.51 ms, against 0.50 to 0.53.

Alternating runs of `bench upload` on 8 nodes, and of `home` and `return` on 10 and 12 emulated machines with 100 to 150 MB each, on the same 3 cores. Other work used them too, most in the first pair, so **these do not separate the designs**. No request failed.

| Figure | Before | After |
| --- | --- | --- |
| Uploads per second of 256 KiB; of 4 MiB | 311, 300; 14.8, 15.5 | 215, 307; 10.4, 16.6 |
| `home`: link fraction; read p99, ms; upload p99, ms | 0.71, 0.80; 802, 475; 1,373, 1,136 | 0.60, 0.74; 982, 604; 2,126, 1,151 |
| The same with 20 Mbit/s uplinks, all void | 0.48, 0.63; 1,960, 1,981; 5,983, 3,499 | 0.62; 2,156; 4,234 |
| `return`, both void: seconds; read p99, ms | 7.8; 813 | 10.6; 1,481 |

`home` and `return` were worse in each pair, but so was the generator's own delay, by 1.4 to 2.3 times. They need a quiet machine. Two further runs of the new build did not get past the start of their nodes, for a reason that I did not find.

## What each change gains, and what failed

- **Overtaking by send time.** A burst has one send time in the simulator, so its first reply overtook all of it, and the rate came out at 43%. Messages are numbered.
- **The plain sampled rate** refused 173 of 192 large uploads where 59 fit: the first samples of a burst include the time in which nothing can arrive. A refusal is final, so the estimate assumes that all bytes in flight arrive within one latency, with a bound that falls with the square of the measurement's age.
- **A transfer's age as its queueing delay** took hung holders for a full link: 37 of 100 reads ended in time. The age counts only while the parts show a queue.
- **A disk target of 8 s** let a backlog of 20 s build up before the first credit, because each group commit was twice as long as the last.
- **A credit that returned to 32 MiB** after one quick receipt released all waiters at once: 0.76 of the capacity, with refusals after 25 s. It now grows by one write per receipt.
- **Forwarded writes on slow disks** reached 0.08 with credits alone. The entry node hedged, gave up after 5 to 8 s and wrote directly, so each upload was stored up to 3 times. It now waits for a forwarder that has reported the record.
- **A standing queue of 18 s** left no margin, so noise refused accepted requests after 12 to 15 s. After 6 s of waiters a new request gets two thirds of its time, and keeps its place. A closed loop whose queue is between 12 and 18 s now sees 429, which `put` retries.
  With half of the time, too few writes waited to refill a slow disk: the worst of 40 runs had 0.89, against 0.93.
- **Relays in the order of their round trips** left some uplinks idle while others had 13 s of queue: 0.75 to 0.96 in 6 seeds. Under a backlog the relays with the fewest pending parts go first: 0.92 to 1.01. A higher least window instead gave 503s.
- **Whole copies after a slow second hop.** A relay reports a part's arrival. After 3 s, an upload that would miss its deadline sends whole copies if 7 fit at the first hop's rate. That also fired when all uplinks were full, at 7.8 copies per upload instead of 6.1, so it requires that the node has relayed nothing meanwhile.
- **A slow connection behind a router queue** kept its parts, because it delivered one every 4.7 s. Progress now exempts a peer from hedges for only twice the hedge delay, and the queueing delay no longer applies once most relays are idle. Each alone left the test failing.
  A sudden queue also made all relays look stalled, which ended the scatter after 1.2 s and cost 6.4 s. It now waits 4 s for them.
- **A shared link on which only bodies queue** gave 503 to 48 of 120 reads. A request that times out while its members answer pings, and report no wait for their disks, now gets 429: 35 reads, and no 503. The old test allowed no 429 either, which no design meets: the reads need more than the link carries in their timeout.

## Leases on a saturated link stay a known issue

A peer gets a heartbeat connection once a heartbeat is late, or at once if it is distant and the lease is under 15 s. The remaining case is a near peer with such a lease, and the default lease lasts 5 minutes.
Admission cannot prevent it, because other programs can fill the link. Dialing at once would cost every local test network a socket and a handshake for each pair of panel members.

## `TestLargeRead` failed in a fifth of its seeds

Its round trip jumps from 2 to 80 ms. The idle round trip follows by 1 ms per second, so 20 s later the queueing delay seemed to be 56 to 60.1 ms, against 60 tolerated.
Any congestion, here 0.1 ms, disabled the first parts. That rule exists because a congestion makes near holders seem distant, so it now applies from an eighth of the round trip.

## Controllers that stay

| Controller | Why |
| --- | --- |
| `bulk.window`, `bulk.linkPacer` | A hand-off must yield to reads within 20 ms of queue, which takes one-way delays from probes. The receiver pulls, so it is its own credit. |
| `p2p.sendWindow`, `p2p.uploadLimiter` | They keep bytes out of socket buffers, so that heartbeats overtake them. Admission above the transport cannot. |
| `p2p.inboundBudget`, `gateway.readBudget`, `rpc.localUsage` | Memory limits against peers and clients that ignore credit |
| `stripe.CongestionMonitor` | It admits nothing. It delays repeated parts, also on relays, which have no admitted request. |
| `admissionWindow`, `requestWindow`, `ringWindow`, `slotPool`, `qos.Governor` | They order background work by urgency, and spend CPU time, not a link or a disk. [congestion.md](congestion.md) has their evidence. Not attempted. |

## A queue that all nodes share

On [1,000 overloaded nodes](peak.md#64-cores) no link filled its initial window, and a forwarder's report of a slow handler released the entry node's ticket. Both rules are right for one slow group, and tests require them.
So small forwarded writes pass one more `flow.Link`, in which a request stays until it has its receipts. It admits everything until a request has taken 0.5 s plus 3 times the least latency.
It then holds that delay with at least 4 requests in flight. A request is accepted or refused on arrival: it may take 12 s during a burst, and 3 s once requests have waited for 6 s.

`TestEndToEndLinksBoundASharedQueue` offers twice the capacity through 100 links: 0.99 of the capacity succeeds, the queue stays under 0.7 s, and every refusal is immediate. The simulator's case with one processor has 0.97 and no failure in 8 seeds.

- **Samples of overtaken requests** made 5% of slow groups look like a standing queue, with 2 refusals in 16,200 at nine tenths of the capacity. They are left out.
- **Hedges doubled the load at its onset**, because their delay follows the latency too slowly. The simulator's case took 20 s to settle, with as little as 6% of the capacity meanwhile, and failed once at 0.90.
  Now one late request at a time is hedged, and any that has been overtaken. With that and a quicker detection, it settled in 6 s, and the worst interval had 42%.
- **A target of 0.2 s, and 3 s also in a burst,** refused 0.45% of a load that 1,000 nodes carried. A node on a slow machine shrank its window to 4, although most of its load was other nodes' copies.
- **Waiting for the smoothed latency** to exceed the new target for half a second let the queue outgrow the timeouts: 2 of 3 seeds had 503s at the onset. One sample now suffices. That is the only change since the runs on separate machines.
- **A deadline of 6 s** in place of the test on arrival refused 6% of the excess after a wait, on 100 processes.
- **The target delay of a link** grows with the round trip, which the overload inflates. This one is fixed.
- Not built: congestion of pings as the signal. It needs 16 samples, and a node has about one a second.
- Large records bypass it, because their latency would look like a queue. Direct writes do too: their initial window is a seventh.

## Bulk windows on this estimator

The commit "Try the flow controller's estimator for bulk windows" sizes both windows as `flow.window` does, with a target of 20 ms. `TestCompareWindows` in that commit is deterministic. Each cell has the share of the link, and the queueing delay in ms.

| Windows | Slow downlink | Fast downlink | 4 unequal uplinks | A queue on the receiver's uplink | Failed tests of `bulk` |
| --- | --- | --- | --- | --- | --- |
| **One-way probes; kept** | 0.99; 25 | 0.99; 19 | 0.93; 51 | 0.93; 28 | 0 |
| Target plus the least latency | 0.99; 37 | 0.99; 22 | 0.94; 30 | **0.07**; 1 | 5 |
| Plus 1.5 times that | 0.99; 89 | 0.99; 64 | 0.97; 77 | **0.09**; 2 | 5 |
| Plus 3 times, as for requests | 0.99; **232** | 0.99; **187** | 0.98; **260** | 0.98; 107 | 7 |

A round trip does not show which direction has the queue. So the estimator either starves a join while the node serves reads, or adds 0.2 s to each round trip of a read.
It did not get as far as `home`. The other controllers above were not tried, except for the audit window: the transport's act on bytes within a message.

## Audit windows on this estimator

The commit "Try the flow controller's estimator for audit windows" admits audits by `flow.window`, with a target of 4 s: those without a survey, or with `TRIAL_SCOPE=2` all, in place of the pacing by the members' queues.
The wave is `bench reclaim --nodes 14 --newcomers 7 --paused 0 --hour 2m --records 60000 --read-rate 100 --upload-rate 25 --baseline 2s --seed 1`, in 3 alternating rounds on 4 cores of a busy machine. All runs were void by read latency.

| Window of small audits | Failed audits | Seconds | CPU-s | `TestPrunersOfACellShareReads`, reads per record |
| --- | --- | --- | --- | --- |
| **From the node's read speed and the proof lifetime; kept** | 391, 652, 246 | 6.9, 7.6, 8.2 | 24, 25, 24 | Passes: at most 7 |
| Estimator, initially 32 MiB | 1,468, 1,467, 1,444 | 8.9, 9.2, 11.2 | 28, 29, 37 | **11** |
| Estimator, initially 256 MiB | 1,401, 1,651, 1,593 | 8.7, 9.5, 8.5 | 27, 30, 26 | Passes |

Small audits must start in one burst, so that their reads are shared. That is before any sample, so only the initial window acts, and no constant suits both a proof lifetime of 60 s and one of 2 s.
With `hour` = 1h, two pairs on 48 nodes did not separate the kept window from 256 MiB: 8 and 59 failed audits against 21 and 6.

| Large audits, `TestReturn/32 -return.scale 10`, in virtual time | Seconds; audits; failed; queries | Impaired |
| --- | --- | --- |
| **Paced by the members' queues; kept** | 70.4; 999; 0; 43,000 | 129.8; 999; 4; 45,300 |
| Estimator, initially 32 MiB | 70.8; 1,311; 19; 39,400 | 127.6; 1,173; 4; 37,800 |
| Estimator, initially 256 MiB | 70.4; 1,191; 0; 54,000 | 130.5; 1,157; 4; 53,600 |

Those are equally fast, with 16 to 31% more audits. The survey stays either way, because it chooses the provers and the size of a batch, so the estimator would replace about 5 lines with 100.

## The pacer and the send window, each against none

The flow controller only admits requests, so without these two nothing would take their place. Both stay.

| Measurement | With | Without |
| --- | --- | --- |
| `bulk.linkPacer`: the longest queue that a paced request of 2 MB meets on a source's uplink of 100 Mbit/s during a hand-off, ms | 90 | 124 |
| The same on the receiver's downlink | 103 | 124 |
| The share of the link in both cases | 0.77 | 0.77 |
| `p2p.sendWindow`: the median of small reads beside an upload in a circuit of 2 Mbit/s, ms | 508; 506; 511 | 1,940; 1,952; 1,891 |
| Its throughput, Mbit/s | 1.82 | 1.88 |
| That median at 20 Mbit/s, ms | 219; 226; 227 | 239; 237; 240 |

The pacer's rows are from `TestPacerShortensTheQueueOfARequest`, which is deterministic, and has no packet loss. The window's are 3 alternating runs on real sockets in the namespaces of `test/nat`:
two homes behind symmetric NATs, a `tbf` queue of 50 ms on the receiver's downlink, and `operationUpload`. So the window matters only on a slow circuit, as when several share a relay.

`p2p.uploadLimiter` estimates nothing: it enforces the operator's upload limit, also on bytes that no request admits. It was not compared.

## The known issues

All are regression tests now: `TestSmallUploadsDoNotOverloadASlowRelay`, `TestLargeUploadBypassesASlowRelayBetweenMembers`, `TestLargeUploadOnASlowUplinkSurvivesAnIsolatedHolder`, `TestForwardedWritesToHungDisksDelayNoOtherGroup`,
`TestWriteBehindAnotherGatewaysCopiesIsRefusedEarly`, `TestUploadBehindARouterQueueSurvivesASlowConnection`, `TestRepairUnderAnUploadLimitRepeatsFewTransfers` and `TestSharedLinkOnWhichOnlyBodiesQueueGivesNo503`.
The last is weaker than its predecessor, as explained above, and a saturated shared link keeps its row.
