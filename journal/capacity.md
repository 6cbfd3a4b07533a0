# The capacity model, and the 30-minute promise on hard disks

All figures are simulated unless marked as measured. `internal/capacity/study.py` reproduces the tables of docs/capacity.md.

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
