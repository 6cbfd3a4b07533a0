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
| Events per key range of one step, with a `placement.Ring` of only the neighbourhood | Measured: about 5 CPU-minutes | Chosen |

A test compares every range's group with `Ring.FindGroup` on the whole table, reach included, and the next admission with `ChoosePosition`, throughout a run with churn.
Others check a single join and a single return against arithmetic. The daemon's schedulers are blocking code that works on records, so the model
imitates their order and does not call them.

## Take-over

Hard disks, 100 Mbit/s. "Churn" is 2,000 nodes at 5% per hour with 90% returning, and gives the share of surplus that took over 30 minutes.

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

The best option waits for proofs with 16 GiB steps and a limit of 15 minutes. It doubles gossip, and raises the share of joining nodes from 22% to 35%.
At 40,000 nodes for 30 days it cuts the late share from 59% to 2.7% (hard disks, 100 Mbit/s, 5% churn), from 63% to 0.15% (the same at 1%), from 3.7% to 0.12% (SSDs, 100 Mbit/s, 5%) and from
15% to 0.02% (SSDs, 300 Mbit/s, 5%), with the same fewest live copies. Up to 100 Mbit/s, and on SSDs, the highest safe churn is unchanged. **On hard disks with faster
links it falls**: at 1 Gbit/s from 7-10% to 2-3% per hour, and at 300 Mbit/s by up to two steps, because take-overs slow down while repair does not.
It exists only in the model (`--step 16GiB --step-timeout 15m`); the daemon has the plain gradual take-over.

## Departure timeout

From 10 minutes to 2 hours, traffic falls from 37 to 23 Mbit/s, while the keys under 5 copies rise from 0.076% to 0.19% and the unwritable ones from 0.0004% to 0.04%.
Two minutes gains little (0.064%) and would evict nodes for a reboot. Ten minutes stays. The result depends on the assumed distribution of downtimes.

## Repair order

Keys under 5 live copies at 100 Mbit/s, for three seeds: fewest copies first 0.076%, 0.062% and 0.062%; oldest first 0.096%, 0.076% and 0.080%. At 50 Mbit/s two of
three seeds collapse under either order. The gain is small because a node lacks only two or three ranges at a time. The daemon ranks cells by responsive
group members, not by copies, so its gain lies somewhere between none and this.

## Calibration

- The first version charged 3 bytes of disk I/O per fetched byte, for sorting. Measured: 482 MB written for 479 MB handed off, because dense batches are never rewritten.
  Correcting it, with the joiners' shared cell order, moved the plain gradual result from 70% to 61% late.
- On 32 real nodes the volumes of an eviction, a return and a wave of 16 joins agreed with the model within 0.5% (docs/capacity.md).
- In that run the provers read 9.0 bytes per byte pruned, where the model has 7, because audits were repeated when a group changed under them.
- `fenwick bench churn` with 100 nodes made 51,313 deletions for 26 departures, or 1,974 each; three seeds of the model gave 1,967, 2,017 and 2,172.
- Not checked: any time, on real hard disks or capped links; and the 1,000-process run.
