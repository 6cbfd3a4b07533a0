# Where the time goes after the work on speed

**On 1,000 nodes, 90% of a return's bytes are now freed after 30 s, about twice the disks' limit, and no read fails. The rest waits for paused members.** Read p99 still passes 1 s briefly.

## Questions for 100 machines

One machine cannot give 1,000 nodes a fifth of a core each, or separate run queues, disks and links. These were written before the runs.

1. Where does the time go at 91e15c3b, after the fixes of wrong answers? For whom do the late nodes wait, and which functions and calls use the processors?
2. After the changes that follow from that: are reads under 1 s, and the times within their targets?
3. What breaks beyond that, when half of the nodes restart or the load is tripled?
4. On one machine with 32 otherwise idle cores: does `bench churn --emulated` with 200 machines still fail reads?

The set-up is that of the [baseline](full-size-baseline.md). **Each build ran once, on other machines**, whose processors differ by up to a factor of 2. The hosts withheld 11 to 16% of the time from the first two builds and 5 to 7% from the others, which flatters those.
The sampler now also logs each node's reasons, blocked cells and calls. Times are seconds until half, 90% and all of the nodes concerned had finished.

## The three cases

| | aa26e3ce | 91e15c3b | 4ac26367 | 854e7b8a | Target |
| --- | --- | --- | --- | --- | --- |
| 100 return: freed | 71; 103; 187 | 85; 115; over 215 | 44; 95; 172 | **49; 86; 139** | 28; 60; 120 |
| Active | 69; 93; 143 | 81; 118; over 215 | 26; 86; 109 | 22; 70; 94 | |
| Synchronized | 87; 218; over 490 | 94; 207; over 215 | 37; 102; 203 | 66; 116; **212** | Last: 200 |
| The machines' CPU-seconds for each returner | 49 | 58 | 28 | **14 to 22** | 12 |
| 100 join: freed | 64; 87; 168 | 71; 101; 158 | 42; 65; 158 | **48; 84; 146** | 34; 60; 120 |
| Active | 63; 98; 168 | 62; 81; 108 | 37; 65; 110 | 29; 35; 51 | |
| 330 restart: those that had been evicted | 141 | 98 | 90 | 155 | |
| Freed | 241; 300; 387 | 110; 136; 251 | 45; 78; 130 | **65; 101; 190** | 60; 100; 150 |
| Evicted ones active | 218; 252; 306 | 124; 147; 215 | 48; 80; 107 | 44; 94; 132 | |
| Worst p99 of 10 s through machines that were not down, in the three cases, s | 3.1; 2.8; 9.9, over longer periods | 3.3; 12.5; 3.2 | 1.5; 1.3; 1.2 | 0.76; **1.05; 1.12** | 1 |
| The same through restarted machines, s | | Over 1% failed | 5.1; 3.3 | 3.6; 3.1 | |
| Failed reads | 1,619 | 295 | 0 | 0 | 0 |
| Failed audits, %; the first two builds count waits too | 22; 6; 77 | 18; 7; 54 | 22; 7; 38 | 6; 3; 17 | |

The CPU-seconds are the busy time above that of an earlier quiet period, tunnels included. At 854e7b8a the load alone took 16% in that period and 14% in a later one, which gives 14 or 22.
854e7b8a lacks three later changes: paced dials, 13 signers for each silent member at an activation, and the earlier charge of a read's first request.

## Where the time goes at 854e7b8a

| | 100 return | 100 join | 330 restart |
| --- | --- | --- | --- |
| Freed; fetched; proved, GB | 30.6; 0.9; 193 | 28.4; 28.6; 175 | 42.6; 8.0; 282 |
| Limit of the disks, s, counted as in the baseline | 14 | 17 | 20 |
| Share of the bytes freed after 20, 30, 40 and 60 s, % | 45; 90; 92; 96 | 10; 84; 95; 97 | 3; 23; 68; 94 |
| Until 90% of the pruners had finished: processors; disks; links, % | 26; 21; 6 | 30; 25; 13 | 40; 27; 9 |
| In the busiest 10 s of each, % | 72; 81; 12 | 68; 89; 74 | 80; 87; 26 |
| Unfinished pruners after 60 s | 315 | 330 | 454 |
| Of those, paused themselves; waiting for a paused member; others | 26; 278; 11 | 31; 293; 6 | 33; 409; 12 |
| Reads until 90%: p50; p99, ms | 87; 612 | 89; 694 | 91; 967 |

- **0 to 10 s:** the processes start, and get their leases and tables. A newcomer's link carries its 285 MB until 20 s.
- **10 to 30 s, or to 45 s in the restart:** the disks are near their cap. Reading and hashing proofs is the largest item of a pruner's profile (18%), before the scheduler (11%).
- **From then on the machines are idle.** 97% of the late pruners are paused, or name a paused member.

**What stands in the way of the targets.** A deletion needs 6 proofs, so a cell with 2 paused members must wait. With 5% paused that is 4.4% of the cells, and a pruner has about 45 audits, so most pruners have such a cell. Pauses last up to 80 s.
The targets' estimate of 40 s for 90% of the pruners does not hold for that many cells. The same pauses explain why 4ac26367 has better times in some rows with twice the work. Only a weaker proof would shorten this tail.

**What stands in the way of 1 s.** Without any event p99 is 0.5 s (0.7 before), because [large records](read-tail.md) need several round trips on cold connections. The windows above 1 s have the links at 74% or the processors at 80% of their caps, shared by 10 or 11 nodes that do not coordinate.
The repair after 100 evictions does the same to the links, with a p99 of 1.6 s for 10 s (2.8 at 91e15c3b). A node that has just started serves reads before it has connections.

## What the first run showed

At 91e15c3b a returner made 9,700 calls and 1,240 handshakes, and the others 17,000 calls for it. Its machine was saturated for 60 s, and 598 pruners named such a running member as "not responding". An idle node made 1.4 handshakes a second.

| Calls in the 125 s of a return of 100 | 91e15c3b | 854e7b8a | Change, with its own gain |
| --- | --- | --- | --- |
| All, of which about 1,350,000 are the load and the idle network | 4,000,000 | 2,060,000 | |
| `summarize` | 756,000 | 340,000 | [Fewer steps, sampled copies](../bugs/k130-summaries-in-a-wave.md) |
| `query_prover` | 661,000 | 67,000 | [Audits of tiny cells](../bugs/k133-failed-audits.md) |
| `gossip` | 593,000 | 273,000 | [Each record once](../bugs/k130-repeated-member-records.md) |
| Handshakes | 374,000 | 169,000 | [Process costs](process-costs.md), [read tail](read-tail.md) |

[Yielding the processor](../bugs/k131-background-work-keeps-the-processor.md), [the link estimate](../bugs/k132-scheduling-delay-refuses-reads.md) and [activations](../bugs/k134-activations-and-evictions.md) have their own measurements too.

## Outages and checks at 854e7b8a

| Fault | Result |
| --- | --- |
| Power loss of 100 | All were evicted within 1.7 departure timeouts. At 91e15c3b 2 were left after 2.7. |
| Power loss of 330 | 155 were evicted after 3 departure timeouts, against 98. Until the restart, 18 to 42% of the uploads failed. |
| Restart of those | 29 of the 155 evicted ones were not synchronized after 245 s. They need [all nearby members at once](../bugs/kept-answers-hide-a-copy.md), or a confirmation. |

None of 589,932 reads of saved records failed or had wrong bytes. All 242,422 saved records were read back, and no node's log has a crash. The prune logs were not audited.

## Pushing further

At dd6e009e, with three times the load: 1,500 reads and 60 uploads a second.

| Case | Result |
| --- | --- |
| 100 join | Freed after 42; 66; 130 s. No failed read of 206,750. The worst p99 was 1.16 s. |
| The same with the real `hour` | Stopped after 49 s by a mistake of the driver. 91 newcomers were active, 0.3 GB of surplus was left, no read had failed, and the worst p99 was 1.25 s. |
| Half lose power for 190 s | Nobody can be evicted, and 92% of the uploads fail. 0.14% of the reads got 503, with no member that returned the record. |
| They restart | No failed read. p99 was 1.5 s, or 2.1 through the restarted machines, for 10 s. Uploads recovered within 30 s. **From 20 to 80 s, 5 to 10% of the unwritten keys got 503**, while 660 nodes waited for paused members. That is a [known issue](../../docs/known-issues.md#overload-and-delays), and the build still kept answers. |

All saved records were read back afterwards.

## Churn on 200 emulated machines

`fenwick bench churn --emulated` at 0777f5fc, on one VM with 32 cores and 64 GiB. That is too little memory for the default size, so **neither run repeats the [void one with 114 failed reads](emulated-churn.md#the-run-of-200-machines)**, which had 100 MB a node and 24 minutes.

| Run | Result |
| --- | --- |
| `--node-size 70MB --duration 12m` | **Void.** After 6 minutes of faults the kernel killed the emulator, at 23 GB, and the nodes lost their disks and links. The report has 0 as the fewest live copies. Those disks were gone, so that could not be checked. |
| `--node-size 30MB --duration 8m` | Valid, with 80 departures and 1,076 pauses. No read failed, and 2 of 965 uploads did. Read p99 was 738 ms, and 1.3 s in the worst window. The slowest return took 18 s of the 30 allowed. No record had under 3 live copies, and the disks and prune logs passed. |

The nodes took 7.5 cores. Half of their calls were requests for summaries, 17 a second each.
