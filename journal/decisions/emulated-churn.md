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

## Full runs

The nodes ran 1c66dc2 on 20 cores, one of which also ran the capacity model.

**The first was stopped in its tenth scaled hour.** The emulator had grown to 47 GB, presumably in the buffer pools of its FUSE servers: with fewer Go processors and a memory limit it stayed at 12.
With 100 reads and 50 missing keys a second, read p99 was 22 s, and large returns had a median of 33 s. It reported a record with 0 live copies, and its disks were not checked.
Records then counted from 3 s after their upload, while status replies took longer, which would explain that. They now count once the lists show their receipts.

**The second** is [below](#the-run-of-200-machines). **Wrong guess: fewer reads would make it fit.** The nodes took 4 cores under the load alone, and 11 with the faults.
A profile of 30 s had no dominant cost. TLS handshakes were the largest avoidable one, at 13%: a node had 780 connections, and had opened 5,100 in 8 minutes.
The first 12 large returns had a median of 17 s. The seconds to the last freed byte of each return that displaced copies, in order:

10, 17, 9, 12, 10, 15, 8, 9, 8, 9, 18, 21, 17, 24, 25, 16, 16, 19, 17, 18, 24, 23, 23, 25, 19, 14, 24, 15, 0, 27, 20, 10, 3, 24, 16, 23, 21, 21, 20, 21, 13, 14, 18, 17, 16, 22, 16, 20, 28, 18, 23, 20, 12, 15, 15, 17, 23, 25, 19, 29, 22, 7, 20, 20, 19, 19, 8, 14, 14, 16, 12, 5, 16, 5, 8, 13, 14, 13, 18, 17, 16, 14, 14, 19, 18, 16, 23, 15, 52, 11, 49, 44, 43, 43, 26, 22, 21, 37, 32, 40, 37, 36, 25, 22, 19, 17, 19, 21, 31, 31, 32, 48, 33, 40, 33, 32, 26, 30, 37, 30, 15, 27, 29, 24, 23, 21, 20, 18, 18, 10, 80

A run of 60 nodes on 12 shared cores failed during the preload, when members lost their leases.

## The run of 200 machines

One run of [`fenwick bench churn --emulated`](../../docs/benchmark-method.md#churn-on-home-hardware) with nodes of 1c66dc2, whose proofs could read the page cache: 24 scaled hours, 240 departures, 2,831 pauses and 4 full nodes. **It is void by read latency.**
Nodes and emulator took 15 of 20 cores on average, and all in bursts. No record was lost, no read was wrong, and every disk and prune log passed the final checks.

| | Result | Target |
| --- | --- | --- |
| Seconds to the last freed byte of 102 large returns: median; longest | 20; **80** | 30 |
| The same per byte of all returns: median; p99 | 8.4; **37**. **1.9%** were late | 1% late |
| Seconds from the last fault until no surplus was left | **60**, of which the benchmark waited 47 for requests to time out | 30 |
| Bytes moved; proved per byte freed | 1.41; 6.5 | |
| Bytes read from the disks per byte freed | 18.7; 12.0 without those of the load alone | |
| Fewest live copies | 3; 1 without paused nodes | |
| Read p99, ms | **14,651**; 647 before the faults | 1,000 |
| Failed reads; uploads | **114** of 72,840; **25** of 2,914 | |

One run with `--nodes 50 --node-size 80MB --duration 11m --full 0` and spare CPU (ecf9b5b5) is valid: the median byte took 3.0 s, the last 16.8, and read p99 was 630 ms.

## 50 nodes against the model

One run of the same command at f9a6f465, on 4 cores of a busy machine. It is valid. The nodes took 0.86 cores on average, and the generator's p99 lateness was 13 ms. The model's column is the mean of three seeds of [this command](silent-members.md#against-real-processes).

| | Measured | Model | Difference |
| --- | --- | --- | --- |
| Seconds to free the median byte of a return | 3.2 | 2.9 | +11% |
| Its p99 | 6.9 | 11.3 | **-39%** |
| MB moved per departure | 21.2 | 36.8 | **-42%** |
| MB freed per departure | 10.9 | 24.8 | **-56%** |
| Bytes moved per byte freed | 1.94 | 1.48 | **+31%** |

**Only the median is within 25%.** Of 28 departures, 22 returned during the run, the longest after 132 s, and none of those freed over 14 of its 80 MB. So the run has no large return, while the model's first seed has 119 among about 540 departures.
That would explain the smaller volumes and the lower p99, but one run of 28 departures cannot show it. Upload p99 was 1,833 ms, which is the fourth slowest of 330.
