# The full length of the churn benchmark

## Problem

`bench churn` had [run for only 210 of its 600 s](churn-cost.md#results). Its surplus was still rising then, and 7 to 12% of its audits failed.

## The first full run

`fenwick bench churn --idle 0` on a dedicated VM with 32 cores, with extra counters, the signed list of founders and the first form of [load shedding](load-shedding.md).
It was valid and took 853 s, but **needed 20.95 cores, and its read p99 was 53 ms** with missing keys. The network logs verified 99.6% of 1,811,102 deletions, and contradicted none.

**The surplus does not keep rising.** Its peaks per scaled hour were 5,032, 12,350, 12,282, 12,482 and 10,232 records, and the median sample 3,000. That is one second of deletions.
The first hour is lower because returns begin after 15 to 45 scaled minutes, so a run of 210 s sees mostly the ramp.

**Audits fail because two members are paused.** Of 120,045 audits, 15% failed. The counters have the reasons of 17,700:

| The members without a proof | Share |
| --- | --- |
| Did not respond, or one did not and another had not answered yet | 82% |
| One had no lease | 9% |
| One had another view | 5% |
| None: the pruner's log was too slow | 3% |

About 7% of the members are paused, catching up, or killed and not yet evicted. So 8% of the groups lack 2, by calculation, and no audit can succeed there. A pruner learns that only from its first audit, because a survey before each would cost more calls.
Repeated attempts probably explain the rest. The surplus of those groups waits for a few seconds.

**The profile**, in percent of the busy time, with overlaps: handshakes 7, member records 6 (of which evictions' signatures 2, views 2.5), sockets 11, the scheduler and its monitor 13, syncs and writes 7, all Ed25519 checks 5.6, allocation 7.5, marking 4.3, and panels 1.6.
A node made 27 calls a second: 6.5 summaries, 3.8 writes, 3.6 gossip messages, 3.6 heartbeats, 2.2 reads, 2.0 probes, 1.5 pings and 1.4 challenges. It made 1.2 handshakes, and allocated 1.2 MB.

## Changes

None was measured alone. The shares are estimates from profiles.

| Change | Why | Expected gain |
| --- | --- | --- |
| The collector's headroom falls over a minute, unless the node is idle | A node collected every 11 s instead of 30: each quiet 5 s reset its headroom. | 2.5% |
| A view searches an array of prefixes, and a check of a panel looks up no members | Each step of a search read another member's record. | 1.3% |
| The benchmark samples each status every 12 s, not 4 | **This is the benchmark's own cost, and no gain of the product.** Peaks of surplus are now sampled less often. | 1.2% |
| Its upload sends batches of 64 consecutive keys | That took 110 s. The copies are still noted, and checked, before the faults. | Time, but **none was gained** |
| The authority signs the list of founders | A start verified 2,000 signatures. | 0.1 to 0.2 s of CPU per start |
| The pattern of token names has no bounded repetition | It compiled to 1.5 MB, in every process. | 1.5 MB per node |

| Not built | Why |
| --- | --- |
| curve25519-voi | It verifies in 48 µs against 85, which is 2.4%. Its last change is from 2023, and every safety rule relies on signatures. |
| Connections to all 1,000 members | At most 3% in 10 minutes, less the collector's work, for 15 MB. It gains nothing among 40,000. |
| A second partial round of heartbeats after one silent member, instead of a full one | 0.6 calls a second, by calculation. It changes the timing of leases. |

## Results

Two runs of `fenwick bench churn --idle 0` at 6e462a8, on one such VM. Both were valid. **They miss the target of 20 cores, and the changes gained 1 to 4% instead of the expected 5%**, which is within the difference between two runs.

| Seconds in all | Cores | Read p99; with missing keys, ms | Start: s; CPU-s | Highest surplus | Failed audits | Ordered uploads/s |
| --- | --- | --- | --- | --- | --- | --- |
| 880 | 20.2 | 26; 49.2 | 35; 871 | 9,495 | 16% | 9,448 |
| 892 | 20.8 | 28; 49.9 | 33; 770 | 8,245 | 15% | 8,344 |

The load alone took 7.4 to 7.5 cores. The first full run had made 9,263 ordered uploads/s without batches, so the requests were not their limit.

- **The kept headroom first raised `bench members` to 170 MiB**, against a target of 150. Only a heap of up to 64 MiB now keeps it: 133 MiB, in one run. That benchmark still lacks the NAT code's member cache.
- `bench events` had 10.2, 5.2 and 9.4 CPU-seconds, and 10,178, 6,075 and 10,378 calls, in one run on 6 shared cores.
- **A run with `--returning 0.9 --repair-delay-bytes 3MB` on 150 nodes gave no verdict.** It was stopped after 700 s, while its final check waited for one deferred range. That was [only the repair delay](churn-calls.md#90-returning).

## What limits the other targets

- **Start.** The nodes have 185,000 pairs of neighbours, and each pair compares a cell. Handshakes took 39% of a start's CPU time, at about 2 ms each, which is 12 s on 32 cores. Page faults for 25 GB took 14%, and writing 1,000 directories takes 3 to 9 s.
  25 s needs fewer pairs: a catch-up that asks [a sample](sampled-comparisons.md) of each group would use about 8 of a ring's 12 neighbours, but among founders no source is complete yet. That needs a new voting rule.
- **Idle memory.** A node on one ring takes 15 MiB. Its 420 connections here hold about 14 MiB of objects and stacks, and the collector's headroom is up to 8. So 24 MiB needs idle connections to neighbours closed, or that headroom removed, and either makes every event cost more.
  Ideas left: one goroutine per connection instead of two, and smaller TLS records, because `crypto/tls` never shrinks its input buffer, which averaged 8 kB.
- **Events.** A join needs 224 audits of 6 challenges, 2 comparisons by the newcomer with 370 neighbours, and 2 records at each of 400 members: about 2,900 calls. Most of the rest are the comparisons of members that stay, and the gossip of the join's steps.
  Those comparisons remain until a member can forget a former holder by a [checkpoint](range-checkpoints.md) alone.

## Runs at f9a6f465

On the VM with 32 cores, in this order. **No full run gave a verdict.** Two had settled, but a time limit of 893 s ended them during the final verification, before they printed any figure.

| `fenwick bench churn` | Result |
| --- | --- |
| `--idle 0` | Settled after 852 s; ended by the limit |
| a6acd1e, `--records 40000 --idle 10s --duration 45s` | Not finished after 300 s, on about 27 cores |
| `--idle 0` | Settled after 867 s; ended by the limit |
| `--idle 0` | Void after 364 s, because the disk was full, probably with the files of the previous run. Until then: 18.0 cores, a start in 27 s, read p99 of 21 ms, upload p99 of 487 ms, 83 of 116,104 uploads and 9% of the audits failed |
| `--records 40000 --idle 40s --duration 45s` | Valid in 248 s: 14.7 cores, and 7.1 after the faults; a start in 30 s; read p99 of 35 ms, and 44 with missing keys; upload p99 of 528 ms, and 15 failed; idle 26.8 MiB and 0.16% of a core; no running member evicted; final reclaim in 11.6 scaled minutes |

Reads of missing keys alone had a p99 of 700 and 824 ms in the last two runs, and 16 and 2 of them failed.
