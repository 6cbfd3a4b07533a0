# The capacity model, and the 30-minute promise on hard disks

All figures are simulated unless marked as measured. `internal/capacity/study.py` at edc7aa7 reproduces the tables and draws their plots.

## Problem

If a full-size newcomer activates at one instant, its neighbours need hours of hard-disk reads for proofs, and the promise is 30 minutes. No cluster here
has 2 TB per node, so the alternatives had to be compared in a model, which also had to run 40,000 nodes for 30 days: about 700,000 departures.

## The model

| Option | Cost at full size | Verdict |
| --- | --- | --- |
| Fluid rates, recomputed every minute | Estimated 10^10 flow updates | Not built |
| `placement.NewRing` on the whole table for each change | Measured 2.4 ms × 17 million member records: 11 hours | No |
| `placement.ChoosePosition` for each admission | Measured 8.5 ms × up to 720,000: 1.7 hours | No. The model keeps the gap scores incrementally |
| Events per key range of one step, with a `placement.Ring` of only the neighbourhood | Measured: about 5 CPU-minutes with 32 GiB steps | Chosen |

A test compares every range's group with `Ring.FindGroup` on the whole table, reach included, and the next admission with `ChoosePosition`, throughout a run with churn.
Others check a single join and a single return against arithmetic. The daemon's schedulers are blocking code that works on records, so the model
imitates their order and does not call them.

## Take-over

Hard disks, 100 Mbit/s. "Churn" is 2,000 nodes at 5% per hour with 90% returning, and gives the share of surplus that took over 30 minutes.
The "wait" rows of this table allow one unpruned step, a rule that the model no longer has; the next section has the daemon's.

| Option | One join | One return after 8 h | Churn | Churn at 1 Gbit/s |
| --- | --- | --- | --- | --- |
| Instant | 2.8 h | 2.9 h | Collapses | |
| Gradual, 32 GiB steps | 7 min | 2.6 h | 61% | 96% |
| Gradual, 8 GiB steps | | | 53% | |
| At least 8 min per 32 GiB step | 7 min | 7 min | 28% | |
| At least 15 min per step | | | 13% | |
| Wait for the previous step's audits, 32 GiB, no limit | | | 4.3% | Collapses |
| The same, 16 GiB, no limit | | | 1.3% | Collapses |
| The same, 8 GiB, no limit | | | 1.0% | |
| The same, 16 GiB, at most 30 min | | | 1.4% | Collapses |
| The same, 16 GiB, at most 15 min | 3 min | 3 min | 2.4% | 60% |
| The same, 16 GiB, at most 5 min | | | 18% | 77% |

- **Wrong guess: the gradual take-over solves the problem.** It does for a new node, whose link paces it. A returning node copies 1.4% of its range after
  8 hours, so it takes over 1 TB in 26 minutes, which is nearly the instant case. Returns are the common event, and they make most of the surplus late at *any* churn rate.
- **Wrong guess: a fixed pace is enough.** It fixes one return. Under churn, two overlapping take-overs share disks, and each of them alone uses 75% of those.
- **Waiting for proofs needs a limit.** With gigabit links, repair takes most of a hard disk, audits crawl, and nodes never finish joining. A limit of 15 minutes keeps most of the gain.
- Instant activation has a second defect. Joining nodes hold copies that count for nothing, so at 5% churn the disks fill. In an early run 99% of the nodes were full
  and 82% still joining after churn had stopped, with nothing left to prune. The gradual take-over settled in the same scenario.

The best option waits with 16 GiB steps and a limit of 15 minutes, and the daemon adopted it. At 40,000 nodes for 30 days it cut the late share from 59% to 2.7% (hard disks,
100 Mbit/s, 5% churn) and from 63% to 0.15% (at 1%), but lowered the highest safe churn of hard disks at 1 Gbit/s from 7-10% to 2-3% per hour.

## The daemon's rule

**Wrong guess: the daemon's take-over is the option above.** The model held a copied step back until the previous one was pruned, so one step was unpruned at a time.
The daemon publishes a piece as soon as it is copied and starts another while fewer than two are in progress, so a returning node has two unpruned. It also waits for surplus that is not provable yet.
The model now does the same, by default.

| Rule, with a limit of 15 min | One return after 8 h | Churn | Churn at 1 Gbit/s | Nodes joining | Safe churn at 1 Gbit/s |
| --- | --- | --- | --- | --- | --- |
| No waiting, 32 GiB | 2.6 h | 61% | 96% | 22% | 7-10% |
| One unpruned step of 16 GiB | 3 min | 2.4% | 60% | 35% | 2-3% |
| One of 32 GiB | 7 min | 15% | | 33% | |
| **Two of 16 GiB: the default** | 6 min | 11% | 58% | 32% | 3-5% |
| Two of 8 GiB | 3 min | 3% | 32% | 32% | Under 5% with 90% returning |

The gigabit figures of the last two rows are from 1,000 nodes. The late share follows the unpruned bytes per joining node. Two steps of 8 GiB recover most of the difference, for twice
the gossip and more full disks at 1 Gbit/s (0.23% of nodes against 0.013%). Checking a paused take-over every 5 s, as the daemon does, instead of every 60 s moves the late share from 11.3% to 11.6%.

At 40,000 nodes this rule leaves 12% late at 5% churn (10 and 30 days) and 1.2% at 1% (30 days). So hard disks keep the promise for single events, and not after sustained churn.

## No waiting after a timeout

For a while the daemon had one more rule (`isPruneBlocked`): once a wait had timed out, the rest of that take-over did not wait. The committed model never had it. A trial version
set a flag in `pauseTakeOver` when a step reached its deadline unpruned, recorded no further steps, and cleared the flag at the next return after an eviction. 1,000 nodes, one seed:

| Late share | One return | 1% churn | 5% churn | 5% at 1 Gbit/s | 5% on SSDs |
| --- | --- | --- | --- | --- | --- |
| Every step waits (1% and SSDs: 40,000 nodes) | 0 | 1.2% | 12% | 58% | 0.094% |
| No waiting after a timeout | 0 | 14% | 41% | 89% | 0.12% |

A busy hard disk causes a timeout as readily as a blocked audit does, so the rule gives up much of the gain. In return 23% of nodes are joining instead of 31%, and no disk fills at 1 Gbit/s.
Commit d79dadd removed the rule, so the daemon again waits at every step, as the model does, and the tables of docs/capacity.md apply to it.
Not tried: giving up only when the displaced member has pruned nothing during the wait.

## Departure timeout

From 10 minutes to 2 hours, traffic falls from 36 to 24 Mbit/s, while the keys under 5 copies rise from 0.071% to 0.17% and the unwritable ones from none to 0.04%.
Two minutes gains little (0.055%) and would evict nodes for a reboot. Ten minutes stays. The result depends on the assumed distribution of downtimes.

## Repair order

Keys under 5 live copies at 100 Mbit/s, for three seeds: fewest copies first 0.071%, 0.050% and 0.051%; oldest first 0.094%, 0.070% and 0.075%. At 50 Mbit/s, without waiting, two of
three seeds collapsed under either order. The gain is small because a node lacks only two or three ranges at a time. The daemon ranks cells by responsive
group members, not by copies, so its gain lies somewhere between none and this.

## Calibration

- The first version charged 3 bytes of disk I/O per fetched byte, for sorting. Measured: 482 MB written for 479 MB handed off, because dense batches are never rewritten.
  Correcting it, with the joiners' shared cell order, moved the plain gradual result from 70% to 61% late.
- On 32 real nodes the volumes of an eviction, a return and a wave of 16 joins agreed with the model within 0.5% (docs/capacity.md).
- In that run the provers read 9.0 bytes per byte pruned, where the model has 7, because audits were repeated when a group changed under them.
- `fenwick bench churn` with 100 nodes made 51,313 deletions for 26 departures, or 1,974 each; three seeds of the model gave 1,967, 2,017 and 2,172.
- The full-size run (churn-read-latency.md) made 2,038,476 deletions for 251 arrivals, or 8,121 each, and moved 13,535 MB for 251 departures, or 53.9 MB each. Five seeds gave 8,307, 8,334, 8,195, 8,029 and 8,068 deletions
  per take-over, and 59.4, 56.2, 51.6, 46.0 and 48.6 MB per expected departure. The model's totals cover the second half of its run. Its `--churn` counts arrivals too, so 0.1 is the benchmark's 0.05.
  It replaces a node after an hour, not at once, so it needs 1,050 nodes to keep 1,000 online; with 1,000 the deletions were 6 to 7% too high. Its returning nodes are sometimes back before their eviction, and it has no pauses.
- The model does not predict that run's backlog: its samples have no surplus, where the run had peaks of 6,000 to 11,000 records. It has no fixed delay per audit, which matters when a whole range is 36 MB.
- Not checked: any time, on real hard disks or capped links.

## Tables of the first release

These describe the model at edc7aa7: one ring, immediate repair, a paced take-over, and a clock that started at each take-over. [model-rings.md](model-rings.md) replaces it.
### Highest sustainable churn

Highest safe churn in % per hour, of the steps 0.1, 0.2, 0.5, 1, 2, 3, 5, 7 and 10. A second figure is for SSDs where they differ from hard disks.

| Link, Mbit/s each way | None return | 50% return | 90% return | 99% return |
| --- | --- | --- | --- | --- |
| 20 | 0.2 | 0.5 | 1 | 3 |
| 50 | 0.5 | 1 | 3 | 5 |
| 100 | 1 | 2 | 5 | 7 |
| 300 | 3 | 3 / 5 | 5 / 10 | 7 / 10 |
| 1,000 | 3 / 10 | 3 / 10 | 5 / 10 | 5 / 10 |

*Safe* means that, among 1,000 nodes, nothing is lost, under 0.1% of keys have fewer than 5 live copies, and under 0.1% of nodes are full.
A network 40 times larger meets rarer coincidences, so **plan for one step less**. On an asymmetric line, use the upload speed.
Well above the limit the network *collapses*: nodes depart before they have copied their ranges, and copies vanish faster than repair replaces them.

On SSDs, at least 99% of the surplus is reclaimed within 30 minutes at every safe rate. On hard disks that holds only up to these rates, in % per hour:

| Link, Mbit/s each way | None return | 50% return | 90% return | 99% return |
| --- | --- | --- | --- | --- |
| 20 | 0.2 | 0.5 | 1 | 0.5 |
| 50 | 0.5 | 1 | 1 | 0.5 |
| 100 | 1 | 1 | 1 | 0.5 |
| 300 | 1 | 0.2 | 0.5 | 0.5 |
| 1,000 | 0.2 | under 0.1 | 0.1 | 0.2 |

### The target network

Churn is 5% per hour for 10 days (`--duration 240h`) and 90% of departed nodes return, unless the column says otherwise. Means cover the second half of a run.

| | HDD, 100 Mbit/s | SSD, 100 Mbit/s | SSD, 300 Mbit/s | HDD, 100 Mbit/s, 1% churn, 30 days |
| --- | --- | --- | --- | --- |
| Fewest live copies of any key, at any time | 2 | 2 | 2 | 3 |
| Archive lost | 0 | 0 | 0 | 0 |
| Keys under 5 live copies | 0.058% | 0.066% | 0.0073% | 0.00046% |
| Nodes joining | 31% | 24% | 6.7% | 3.7% |
| Disk fill: mean / fullest node | 57% / 99% | 56% / 98% | 56% / 91% | 54% / 79% |
| Backlog per node: to prune / to repair, GB | 3.5 / 47 | 0.3 / 47 | 0.5 / 14 | 0.4 / 7 |
| Time to reclaim: median / p99 | 8 min / 2.1 h | 1 min / 7 min | 1 min / 7 min | 6 min / 33 min |
| Reclaimed after over 30 min | 12% | 0.094% | 0.023% | 1.2% |
| The same once churn has stopped (slowest copy) | 6.5% (7.0 h) | 0.097% (6.4 h) | 0.003% (31 min) | 0.71% (3.1 h) |
| Repair and hand-off per node, Mbit/s each way | 36 | 37 | 48 | 9 |
| Gossip per node: member records/s, kbit/s | 12.6, 133 | 12.5, 133 | 12.8, 136 | 2.6, 27 |

A longer run meets worse extremes. Over 30 days the first column has the same 12% late, but falls to **one live copy**, which is one failure from a loss.
Do not run at 100 Mbit/s and 5% churn for long. With SSDs, 1 Gbit/s and no node returning, 10 days keep at least 3 live copies and use 114 Mbit/s.

No disk reclaims *every* copy in 30 minutes right after heavy churn: a copy cannot be pruned until 6 members of its group hold it, and that repair runs at link speed.

### Take-over and the 30-minute promise

Each freed byte is read on 8 disks, and a joining node's nearest neighbours take part in 6/7 of its audits. So the time to reclaim follows the speed at which
the node takes over its range. A new node is paced by its link, and copies for 27 hours. A returning node already has its data, so the daemon paces it:
two steps of at most 16 GiB are in progress at a time, and one above 2 GiB stays in progress until the displaced member has pruned it, or for 15 minutes.

This is the slowest copy after one event in a quiet network at 100 Mbit/s, and the share of late surplus among 2,000 nodes at 5% churn:

| Take-over | `fenwick sim` flags | New node, HDD / SSD | Return after 8 h, HDD / SSD | Late under churn, HDD |
| --- | --- | --- | --- | --- |
| **Waits for pruning, as the daemon does** | | 3 min / 1 min | 6 min / 1 min | 11% |
| The same with 8 GiB steps | `--step 8GiB` | 2 min / under 1 min | 3 min / 1 min | 3% |
| Gradual, no waiting | `--step 32GiB --step-timeout 0` | 7 min / 1 min | 2.6 h / 20 min | 61% |
| Instant | `--step 32GiB --activation instant` | 2.8 h / 40 min | 2.9 h / 42 min | Collapses |

The plot is for 100 Mbit/s and 90% returning. Under churn, take-overs overlap on disks that also serve repair. The instant take-over collapses above 2%, where its line ends:
joining nodes relieve nobody until they finish, so the active ones fill up.

#### What the waiting costs

| Hard disks; 100 Mbit/s and 5% churn unless stated | Waiting | No waiting |
| --- | --- | --- |
| From one return after 8 h until the node is active | 2.9 h | 26 min |
| Median take-over under churn | 12.8 h | 6.3 h |
| Nodes joining | 32% | 22% |
| Gossip at 40,000 nodes, kbit/s (steps are half as large) | 133 | 72 |
| Highest safe churn at 300 Mbit/s, by share returning | 3% to 7% | 3% to 10% |
| Highest safe churn at 1 Gbit/s, by share returning | 3% to 5% | 7% to 10% |

With fast links, take-overs slow down while repair does not, so some disks fill. Up to 100 Mbit/s, and on SSDs, the highest safe churn is the same.
Transfers and the share of keys under 5 copies hardly change.

In the daemon, 8 GiB steps are `step_bytes = 17179869184` under `[tuning.replication]`, which counts both steps. They double the gossip again, and at 1 Gbit/s
make 5% churn unsafe for hard disks.

### Departure timeout and repair order

| Departure timeout | 2 min | **10 min** | 30 min | 1 h | 2 h | 8 h | 24 h |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Transfers, Mbit/s | 39 | 36 | 32 | 28 | 24 | 16 | 12 |
| Keys under 5 live copies | 0.055% | 0.071% | 0.094% | 0.11% | 0.17% | 0.63% | 2.7% |
| Keys that refuse writes (3 members offline) | 0% | 0% | 0.0016% | 0.0085% | 0.043% | 0.48% | 2.6% |
| Reclaimed after over 30 min | 13% | 11% | 9.6% | 7.6% | 4.6% | 2.9% | 5.8% |

These are 2,000 nodes with hard disks, 100 Mbit/s and 5% churn. The default of 10 minutes is close to the lowest risk. One hour saves over a fifth of the traffic, and leaves
1.5 times as many keys under 5 copies. The timeout is a sixth of the network file's `hour`, which also scales every other policy timer.

Repairing the ranges with the fewest copies first, rather than the oldest, leaves about a quarter fewer keys under 5 copies and costs no bandwidth.

### Calibration

| Measured input | Value | Source |
| --- | --- | --- |
| HMAC-SHA256 | 1.6 GB/s per core | Microbenchmark, AMD EPYC with SHA-NI |
| Read of a cached record; signature check | 1.3 µs; 50 µs | The same |
| Member record; the votes of an eviction | 314 bytes; 1,111 bytes | Wire encoding |
| Disk bytes written per byte handed off | 1.01 | The join wave below |

Real processes against the model. The first three rows have 32 nodes and 20,000 records of 10 kB. The last is `fenwick bench churn` with 100 nodes,
30,000 records and 26 departures, half of them permanent, against three seeds of the model, whose downtimes are distributed differently.
Steps this small never wait in the daemon, so the model ran without waiting (`--step-timeout 0`).

| Event | Measured | Simulated |
| --- | --- | --- |
| One node is evicted: bytes repaired | 43.9 MB | 43.7 MB |
| It returns with its disk: bytes pruned | 43.9 MB | 43.7 MB |
| 16 nodes join at once: bytes moved, and bytes pruned | 479.2 MB | 478.2 MB |
| Continuous churn: deletions per departure | 1,974 | 1,967 to 2,172 |

The full-size `fenwick bench churn` has 1,000 processes, 1.0 to 1.3 million records and 251 departures in 5 scaled hours. One run against five seeds of the model:

| | Measured | Simulated |
| --- | --- | --- |
| Deletions per node that joins, or returns after its eviction | 8,121 | 8,029 to 8,334 |
| Bytes moved per departure | 53.9 MB | 46.0 to 59.4 MB |
| From the end of churn until settled, in scaled minutes; mostly the departure timeout | 11.0 | 6.4 to 9.4 |

```sh
fenwick sim --nodes 1050 --records 1165000 --record-size 4500B --uploads 18.3 --capacity 100MB --step 1MB \
  --duration 5h --churn 0.1 --returning 0.5 --step-timeout 0 --disk ssd --seed 1     # about 1,000 nodes stay online
```

This confirms the volumes. The times rest on the assumed disk and link speeds and have not been compared with real hard disks.

## Results for a6acd1e

### Links and churn

Each cell has the fewest live copies of any key, and the share of surplus bytes freed after over 30 minutes. A network *collapses* if it loses 1% of the archive, or under a fifth of its nodes are active.
A larger network meets rarer coincidences, so plan for one step less.

| Mbit/s each way | 1% | 2% | 5% | 1%, none return | 2%, none return | 5%, none return |
| --- | --- | --- | --- | --- | --- | --- |
| 20 | 3; 0.5% | 3; 2.0% | Collapses | Collapses | Collapses | Collapses |
| 50 | 3; 0.3% | 3; 0.3% | 2; 0.7% | 3; 0.1% | Collapses | Collapses |
| 100 | 3; 0.2% | 3; 0.3% | 2; 0.4% | 3; 0 | 3; 0 | Collapses |
| 300 | 4; 0.3% | 3; 0.4% | 3; 1.0% | 4; 0 | 3; 0 | 2; 0 |

### The target network

One run of all 40,000 nodes for 30 days (1c66dc2). The times are estimates, because the model is [only partly confirmed](../../docs/capacity.md#calibration).

| | Result | Target |
| --- | --- | --- |
| Surplus freed after over 30 minutes | 0.42% | 1% |
| The same once churn has stopped | **0.16%** | 0 |
| Last byte of a large return | Median 21 minutes; 21% over 30 | |
| Transfers per node, Mbit/s each way | 22.4 | 25 |
| Keys under 5 live copies | 0.0056% | 0.006% |
| Fewest live copies | 2 | 2 |
| Fullest node at any time | 69% | 75% |
| Gossip, kbit/s | 20 | 30 |

The model divides each node's keys into about 256 ranges and tracks which nodes hold each. A test checks its groups against the daemon's placement code.
Admission, take-over, deferred repair and pruning are simplified versions of the daemon's. The clock of surplus that a return causes starts with the return.

### Measured against simulated times

| Seconds | Measured | Simulated |
| --- | --- | --- |
| `bench return`, 80 machines of 8 GB | 12.9, 14.4, 11.5 | 14.0 |
| The same on 20 machines, one ring (64c61d1) | 66.9, 70.9 | 63.7 |
| `bench churn --emulated`: median byte; p99; median large return | **8.4; 37; 20** | 3; 10; 11 |
| The same with `--nodes 50 --duration 4m` and spare CPU; only one large return | 3.0; 12.4; **16.5** | 3; 10; 11 |

```sh
fenwick sim --nodes 80 --records 468000 --record-size 195kB --uploads 1.3 --client-share 0.07 --duration 0 --outages 1 --downtime 1h --repair-delay-bytes 0
fenwick sim --nodes 200 --records 16000 --record-size 195kB --uploads 2 --client-share 0.02 --duration 240h --hour 1m \
  --churn 0.11 --paused 0.05 --bytes-per-seek 340kB --repair-delay-bytes 23MB    # a minute in the result is a real second
```
