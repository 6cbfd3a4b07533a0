# 10,000 nodes with the new member table and the scheduler

**Question.** At 216cdb68, none of 10,000 empty nodes on 400 cores was synchronized after 330 s ([baseline](large-network-baseline.md)).
One machine holds under a thousand nodes, and no run on it has evicted a running member, so it cannot show whether the member table,
the exchanges and the scheduler have ended that collapse. If they have: where does the time of a return go at that size?
The baseline's 100 machines of 4 cores are the smallest set-up that can be compared with it.

**Answer.** The start no longer collapses. The eviction of a tenth does, and the return finds the network still overloaded. No record was lost, and no answer was wrong.

One run of c7b0aed3 with `fenwick scale`, for 129 core-hours: 32 rings, 10 domains, `hour` = 10m. All changes ran together; their own entries say what each gains by itself.
The start had no delay and no caps. Then came 220,000 full-size records, round trips of 80 ms, 150 MB/s and 200 Mbit/s for each machine, 500 reads, 20 uploads and 20 unwritten keys a second, and 5% paused.
One domain was killed at 30 s and started at 230 s, and the run ended at 480 s. The machines' speeds differ, and tunnels use their cores. Up to 40 nodes at a time were profiled for 25 s.

## Where the time goes

| | Start | 1,000 stop | 1,000 return |
| --- | --- | --- | --- |
| Half; 90%; all, s | **45; 52; 68** synchronized | 252; 321; never synchronized again | 183 s until half were active. **234 s** until half had freed their surplus; 2,277 of 9,023 had not after 250 s |
| Limit, s | 26, for the processor time that the nodes used | About 25 for the signatures, by the profile | 14 for the disks |
| Computing; withheld; disks; links, % | 76; 9; 1; 8 | 80; 9; 7; 22, from the first evictions on | 69; 5; 12; 19 |
| The nodes' own share of all processor time, % | 50 | 29, over all 200 s | 44 |
| Per node: CPU-s; handshakes; sockets; private MiB | 1.0; 446; 273; 24 | 2.5; 359; 420; 50 | 4.5; 487; 457; 77 |
| Probes per node and second | 1.2 | 1.2 | 0.7 |
| Most frequent calls per node | summarize 397, heartbeat 103 | gossip 455, probe 243, summarize 184 | gossip 1,167, summarize 996, ping 420, compare_members 126 |
| Failed reads | | 9,162 of 90,000 | 9,540 of 112,500 |
| Running members evicted | 0 | 0 | 2, and 1 after the run |
| Why the last tenth was last | Half on a busy machine | Waiting 40%, a busy machine 36%, paused 24% | Waiting for provers 85% |

At 216cdb68 a node had made 2,100 handshakes and 3,300 requests for summaries when its start was stopped.
The return freed 25 GB, fetched 17 GB and proved 217 GB by the end. A third of its 164,159 audits failed.
Afterwards all 227,293 saved records were read back, all 148,754 deletions verified, and each of 56,602 sampled records had exactly 7 copies. The logs were not compared with the notaries'.

| Until, s | Event | Computing, % | Unsynchronized; joining; with surplus | p99 of successful reads, s | Failed reads of 4,500 |
| --- | --- | --- | --- | --- | --- |
| 20 | Only pauses | 18 | 0; 0; 0 | 0.9 | 0 |
| 130 | A tenth is down | 17 | 16; 0; 0 | 0.9 | 0 |
| 150 | The evictions spread | 77 | 4,049; 0; 0 | 21 | 48 |
| 190 | | 80 | 8,789; 0; 2 | 30 | 1,397 |
| 240 | The tenth starts | 87 | 9,997; 475; 1 | 29 | 1,017 |
| 300 | | 77 | 3,420; 953; 2,596 | 22 | 314 |
| 360 | | 74 | 1,861; 785; 7,067 | 13 | 409 |
| 480 | | 42 | 844; 259; 2,623 | 5.8 | 193 |

| Share of the profiles of 14 and 15 nodes without clients, % | 135 to 160 s | 238 to 263 s |
| --- | --- | --- |
| Verifying evictions; other records | 40; 4 | 12; 16 |
| `checkpoint.listDueCoverage` | 8 | 10 |
| Table exchanges, with their signatures | 6 | 10 |
| Listing activations for summaries | 5 | 5 |
| Handshakes | 5 | 8 |

## What stands in the way

1. **Every node verifies 11 signatures for each of 1,000 evictions,** about 1 CPU-s, and has 0.02 of a core beside the tunnels. Some were still verifying them at 250 s.
   Batch verification is untried. It accepts some crafted signatures that Go's verifier refuses, so every node and auditor would have to change together.
2. **Clients do not stay ahead of that work.** Reads failed within 10 s of the first evictions. Both recorded examples are a 429: a gateway's queue delivered 64 kB/s, or it took 6 holders for not responding.
   Distant records yield to the scheduler, and the processors were saturated all the same. Whether the machine's other processes or `verifyMutex` delayed the holders was not measured.
3. **Some machines do not recover.** After 400 s, 9 of the 100 were at most 2% idle, while the median was 47%. The first guess was that their holders kept reads failing, but it was their gateways, as the review below shows.
   Their hosts withheld up to 46% of the time. Whether their nodes also repeat work was not measured.
4. **Returners wait for confirmations.** At the end, 18 of 88 sampled ones were active but unconfirmed, and 10 still joining.

## Leads from a later review

A model that wrote none of the code went through this run's results and the code.

- **Measured: reads fail where the gateway's own machine is saturated.** The table has all gateways from 150 s on, by the idle time of their machine in the same 10 s.
  After 400 s, the 9 busiest machines had 2,304 of the 2,517 failures, and 84 gateways had none. So slow holders alone fail almost no read.

  | Idle | Up to 2% | 2 to 10% | Over 10% |
  | --- | --- | --- | --- |
  | Failed reads | 13,893 of 37,448 | 7,376 of 39,800 | **12 of 82,450** |

- **Measured: most are refusals by the gateway's read window.** Of 14,978 recorded errors, 11,039 name "a queue that delivers" too little, 2,555 a late download or queued replies, 932 the client's timeout, and 452 silent holders.
- **Read: that window still takes a part of the scheduling delay for a slow link.** `window.estimateDelay` and `provenRate` use the whole latency. The scheduling delay only raises the allowed delay, is sampled only while reads wait, and counts up to 3 s.
  But the gateway may really lack the processor: the kernel gives it the same share as 99 other nodes, and it verifies its own 1,000 evictions from that share. Background work waits at most 0.25 to 3 s, and then runs regardless.
- **Measured on one machine: a starved gateway reports healthy holders as "not responding".** One node of 24 shared a core with 40 busy loops, and got 0.01 of it. 5 reads a second had a median of 1.7 s.
  At 20 a second it was 6.7 s, and 11 of 300 got that 429. A node of 216cdb68 had 0.9 s, 2.6 s and no failure. That is one run each on a busy machine, so it shows no regression yet.
  By the code, a call that the gateway has shed has the same status as one without a reply, and a read's stall timeout ignores the scheduling delay.
- **Read: a holder's answer to a read does not take `verifyMutex`.** A gateway merges a differing group's records under it, and so does the handler of a heartbeat with a newer record, as from a returner. `merge` holds it for a whole message.
  Among 210 nodes with 21 evictions, about 100 goroutine dumps had 2 waiters for it, and no heartbeat among them. That says little about 1,000 evictions.
- **Measured: the 9 busiest machines are of two kinds.** 3 are of the killed domain, and had 51 to 91 nodes joining, with 4 to 5 times the handshakes of a median machine. The other 6 had 24 to 49 nodes catching up, with the usual handshakes.
- **Measured in simulated time: [paused peers hold the slots](one-scheduler.md#an-independent-test) of a node whose processor is scarce.** With 5% paused and a scheduling delay of 250 ms, a round of queries takes 121 s instead of 18.
  That could prolong those catch-ups, but does not explain busy processors. This run did not record the scheduling delay. Among the 210 nodes, about 100 requests of each sampled node waited for a slot from the evictions on.

The next run should give the gateways processors of their own as a control, profile the slowest machines, and sample goroutines beside the processor. 4,000 nodes were not run.
