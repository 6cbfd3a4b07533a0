# Churn among 200 emulated home machines

## Problem

Rings, deferred repair, pauses, full nodes, hard disks and slow links had each been measured, but never together. One machine had to carry 200 of them for 24 scaled hours.

## Design

| Question | Choice |
| --- | --- |
| A new benchmark, or `churn` | `churn`. Its cluster controls processes through an interface, so the faults and the final checks of every disk are the same code. |
| Whose surplus is it? | A status has only totals, and returns overlap. So the benchmark lists a node's keys whenever its counts change, and times the copies that each returner displaces. The lists also give the live copies. |
| Absences | The capacity model's. The 15 to 45 minutes of `churn` never outlast the repair delay. |
| Bytes read per byte freed | Also net of a baseline. In the first run the disks read 40 bytes per byte freed, of which proofs were 6.3. |

## What went wrong

- **Wrong guess: `hour` = 1m is too short for hard disks.** Proofs had expired with 2m and 8 GB per node. A cell of 0.5 MB is proved well within 2 s.
- Restarting all 200 nodes at once, to impose the limits, took 25 s on a busy machine. With leases of 5 s they evicted each other, and had not settled after 4 minutes.
  The emulator had the CPU share of one node meanwhile, so every packet was late. Nodes now restart in turn, at a lower priority than the emulator. Both changes came together with the daemon's congestion control, so their shares are unknown.
- Each host had a copy of every node's directory, which each eviction of its page cache walked.
- A node that is made full by a lower capacity is too small for its certificate, and would not join again. Full nodes therefore never depart.

## Trials

On a busy machine. Both were void by read latency alone.

| Nodes | Scaled hours | Cores | Median byte; large return, s | Moved per byte freed | Fewest live copies | Read p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 50 of 100 MB | 5 | 4.3 | 2.4; 10.9 | 1.79 | 5 | 937; 1,037 with missing keys |
| 200 of 40 MB, repair delay of 24 minutes | 2 | 13.1 | 4.6; 11.7 | 1.74 | 4 | 1,015; 723 before the faults |

**Wrong guess: only absences of over 4 hours cause surplus.** In the first trial, returns after 31 scaled minutes freed 80% of a node. Of 3,825 early ends of a deferral, 2,745 were for a silent member: [pauses defeat the delay](late-surplus.md#what-remains).
