# An overload that sustained itself

## What happened

Commit 1c66dc2 with the setup of [upload-cost.md](upload-cost.md#1000-nodes-on-12-machines): 1,000 nodes on 12 VMs of 8 cores, 32 rings and `hour` = 2m.
The load was 6,000 uploads and 2,000 reads a second for 75 s, with the faults of `churn` for 62 s. An earlier commit had carried that on 54 cores.

The nodes used 60 cores, and the VMs were saturated. The first leases lapsed about 15 s after the first fault. The generators needed 145 s, and 111,670 of 450,022 uploads and 389 of 150,086 reads failed.
They reported no wrong answer, but ended before their read-back.

| Seconds after the load | 15 | 55 | 95 | 170 | 230 |
| --- | --- | --- | --- | --- | --- |
| Voting, of 100 sampled entry nodes; a timeout counts as not voting | 48 | 50 | 66 | 72 | 72 |
| Active members, median | 856 | 813 | 797 | 792 | 799 |

Only about 26 nodes had been killed, so most of the missing 200 were running. I stopped there, with a load average of 270 on one VM.

A fresh network then got 3,000 uploads a second for 45 s, while one VM lost power and another was partitioned. Its generators had not finished 34 s after that time, and left no figures.
Two of three [`churn` runs](many-neighbors.md#against-the-first-release) of that commit timed out too.

## Profile

21 nodes of one VM for 8 s, 20 s before the end of the load.

| Part | Share |
| --- | --- |
| Merging member records | 29% |
| Of that, checking evictions, nearly all of it Ed25519 | 22% |
| Of the merging, in exchanges of whole tables | About 20% |
| Handshakes | 7% |
| Answers to comparisons | 5% |
| Answers to health probes | 4% |

A later profile is void: my script had already killed the nodes of the other VMs.

## The first hypothesis

[Congestion control](congestion.md) has removed the comparisons from this loop, which were 55% among 60 nodes. Among 1,000, the likely loop is another one: an overloaded member is evicted, every node verifies
at least 11 signatures for that, and the member returns in steps that every node receives. None of that slows down under congestion.

Whether the onset is a regression is unknown. The closed-loop rate was 6,850 uploads a second against 7,700 before, on other VMs, and 80 further VMs ran a simulator campaign during the first 110 s.
Sources now also [save each eviction](durable-exits.md#evictions) before they answer, which was not measured.

## Causes on one machine

That loop did not appear on one machine, and the run on 12 VMs has not been repeated. Counting calls by method showed two other families of causes.

### Short leases behind one queue

`TestOverloadOfABusyProcessorEndsInTime` sends all packets of 32 simulated nodes through one processor, and pauses 7 nodes until they are evicted. Its limit is 120 s.
Each control removes one change from 50d752e. Runs were stopped after 160 s.

| Build | Seconds until all vote, seeds 1 to 8 | Over 120 s | What the change is for |
| --- | --- | --- | --- |
| a18154e, without any of them | 96 to over 160 | 3 | |
| **All changes** | **62 to 83** | **0** | |
| A late round of heartbeats is repeated as a full one | 90 to over 160 | 7 | Full rounds alone took 65% of the processor, and so made the next round late. |
| Complete cells are compared during an overload | 100 to 133 | 6 | Even one at a time per node, they filled the processor with requests of 1 or 2 queries. |
| A request takes one slot of the window, whatever its size | 37 to over 160 | 3 | Four large requests per node made a queue of 2 s. |
| A catch-up after a lapse goes 2 rings at a time | 78 to 100 | 0 | That had 4 queries per request instead of 40. |
| A peer is pinged whether or not others have answered | 42 to 91 | 0 | A sudden queue stalled every peer, and the abandoned requests freed their slots. **No gain by itself here**; `TestSuddenQueueStallsNoPeer` shows the mechanism. |
| A silent member makes every round full | 69 to 83 | 0 | **No gain here.** On real processes with 5% paused, heartbeats fell from 5.0 to 3.7 per node and second. |

With `hour` = 1h, the same processor and a pause of 3 departure timeouts, a18154e recovered in 128 to 147 s and 50d752e in 48 to 50 (3 seeds). That is under 3 scaled minutes, so this collapse needs short leases.

### Slow syncs on a saturated machine

`bench churn --nodes 350 --churn 0.2 --duration 70s` on 11 cores, with rates in proportion, stayed saturated until it was stopped 90 s after the last departure. Nearly all nodes kept voting.
Per node and second it made up to 25 health probes, 25 pings, 24 queries of provers, 23 requests for summaries and 6 for evictions.

**Audits repeated because syncs took longer than the proof lifetime of 2 s.** Of about 6,000 failed audits, 3,500 had their proofs expire while the intent was synced. Most others ended with provers that were late or busy, and those still signed after the pruner had given up.
Hundreds of threads waited for the shared ext4 journal. With 1,000 nodes on a disk without a journal, 2,900 waited in the block layer's throttle.
With `hour` = 1h a proof lives 60 s, so these syncs should not fail an audit. That was not run as a control.

| Feedback | Change |
| --- | --- |
| Each round polled its 7 members, and each blocked cell its group. | A small audit asks for no estimate. Blocked cells wait in one open request per member. |
| Provers worked past the pruner's deadline. | A challenge carries its timeout. |
| Each failure halved the batch, down to 2 records. | Small batches are not halved. A slow log backs off all audits of the node. |
| A stopped peer was pinged up to every 50 ms, and sent requests too. | Pings back off to 2 s, and replace those requests. |
| Each neighbor that was down added 4 probes to every round. | Only a new failure does, and follow-ups share one budget with the retries of audits. |
| Eviction votes timed out after 5 s, although they were saved, and 18 monitors repeated them. | Signatures get 30 s. A monitor runs one attempt at a time, and yields to another's. |
| Pings stayed prompt, so the congestion rules hardly applied. | Slow replies to most small writes and queries count as an overload too. |

These changes were not measured one by one. Before the last one and the rule for new failures, 2 runs of 1,000 nodes had not ended their faults 55 and 130 s after the last departure. With them, 3 of 3 finished.
Cheaper saves of the member table and sampled comparisons landed in the same period, and the VMs differed.

## Results

One run each, on 32 dedicated cores, with 2 reads and 0.5 uploads per node and second. All but the last had 20 records per node. Every finished run passed the checks of disks and prune logs.

| Run | Cores | Read p99; with missing keys, ms | Failed audits | Outcome |
| --- | --- | --- | --- | --- |
| 600 nodes, 90 s | 15.9 | 27; 44 | 8% | Valid |
| 1,000 nodes, 90 s | 27.4 | 154; 194 | 40% | Void by latency |
| The same with `GOMAXPROCS=1`, now the devnet's choice above 24 nodes per core | 23.9 | 85; 107 | 15% | Void by latency. The start took 93 s instead of 76. |
| 600 nodes, `--churn 0.3`, 60 s | 27.0 | 204; 291 | 15% | The machine was 19% busy again 90 s after the last departure. One process that had held a lease was evicted, perhaps a paused one. **18 nodes had not converged when the run was stopped, 160 s after that departure.** |
| 1,000 nodes, 1 million records, 4 minutes, at 898ed31 | 27.8 | 135; 189 | 60% | Void by latency. **The surplus grew and the voters fell to 847 in the last minute**, so 10 minutes may not be sustained. |

The pause of 24 of 160 real nodes on 2 cores ended 37 s after the fault, with 64 lapses and no eviction of another member.

Three alternating runs on 11 shared cores, before and after bb9b054, took 2.5 to 3.0 s and 2.5 to 2.6 for `prune`, 7.8 to 8.6 and 8.3 to 8.8 for `reclaim`, and 7.6 to 8.6 and 7.0 to 9.1 for `starvation`.
They had 60,000 to 100,000 records, and most runs of the last two were void by read latency in both builds.

## What failed

- **No limit on comparisons, with only the window of requests.** All 224 cells then advance together and take 25 s, and a lapse discards them all. 10 of 12 seeds missed the limit. 64 at a time finish, and still share requests.
- **No window of rings at a start.** 350 nodes started in 59 s instead of 40, and 1,000 in 143. The window stays until a process has been complete once.
- **One estimate per large challenge.** The impaired `TestReturn` missed its bound, because later challenges make an earlier one worth moving. A queued challenge is still asked about at growing intervals.
- **Ending a round as queued whenever any reply is missing.** With a long round trip, silent members were then hardly ever evicted. More than half must be missing.

## Not built

- One message for several challenges. In a wide network a pruner has about one cell per event, so there is nothing to group. It would help only a wave among few nodes.
- The retries of comparisons, joins and evictions keep their own backoffs, outside the budget.
- A survey that finds long queues is still repeated on a timer.
- Refusing uploads early during an overload, and verifying an eviction once across concurrent exchanges.
