# Gradual take-over against activation at one instant, on capped disks

## Problem

A newcomer is in the group of every record that its arrival makes surplus, so it must read all of its data again to prove it. If it activates at one instant, that starts when the copy ends:
hours for 2 TB, against the 30 minutes of P6. Gradual take-over proves each step while the next one is copied. [capacity.md](capacity.md) has the simulation; this is the measurement.

## Setup

13 virtual machines with 2 cores (AMD EPYC), one node each. Each is capped at 150 disk operations/s, 30 MiB/s and 100 Mbit/s. Its page cache is emptied every 2 s, as if its data were far larger than its memory.
12 nodes hold 250,000 mixed records, and one newcomer copies about 600 MB.

```sh
fenwick devnet create --dir net --hosts HOSTS --nodes 12 --spares 1 --hour 1h --capacity 8GiB --tuning 'replication.step_bytes = 33554432'   # or 1125899906842624
fenwick bench home --network net/network.json --token TOKEN --gateway URLS --newcomer URL --records 250000 --read-rate 100 --upload-rate 10
```

The surplus is the sum over all nodes' statuses, sampled every second. The huge step does give one instant: the surplus was zero until the copy ended.
It would publish earlier only if every remaining piece failed, or belonged to another newcomer.

## Results

One run per row, all valid. The two rows of a pair ran at the same time on separate machines.

| Floor of the budget | Take-over | Copy, s | From the end of the copy to zero surplus, s | Peak surplus, MB | Worst 10 s read p99, ms |
| --- | --- | --- | --- | --- | --- |
| 2 MiB/s (ecb288b) | Steps of 32 MiB | 60.7 | 25.1 | 92 | 271 |
| | One instant | 52.8 | 79.4 | 612 | 201 |
| **24 MiB/s** (114cec8 with that constant) | **Steps of 32 MiB** | 55.8 | **1.2** | **32** | 95 |
| | One instant | 52.1 | 23.1 | 592 | 101 |

Gradual take-over costs 7% of copy time, and keeps the surplus to one step. With one instant, the newcomer's disk is the limit: it read at its cap, and the time grows with its data.
At the 26 MB/s measured here, 2 TB would take 21 hours, and one default step of 32 GiB 22 minutes. Those two are extrapolations.

## The budget's floor was too low

The first pair used 400,000 records and the machines' read-ahead of 8 MiB. Pruning ran at about 2 MB/s in both, the gradual copy fell to half the link's speed, and I stopped them after 150 s.
With Linux's usual 128 KiB, the first two rows, pruning after the copy still reached only 8 MB/s on disks that allow 31.

The adaptive budget calls a read slow above twice the idle latency plus 8 ms. On a slow disk, a read that waits behind one background chunk exceeds that, so the rate sank towards its floor of 2 MiB/s.
At that floor one default step takes 4.6 hours to prove, which breaks P6 on any busy hard disk.

The floor is now 24 MiB/s, the rate that proves 32 GiB in 23 minutes. Read p99 did not rise, here or in [home-links.md](home-links.md). The pair with 8 MiB of read-ahead was not repeated.
A node still runs one background job at a time, so a disk slower than the floor has one background read in its queue. Such a disk needs a smaller `replication.step_bytes` for P6.

## Not comparable

The cap has no seek time, and 30 MiB/s is less than a hard disk reads sequentially. The data is 1/3,000 of a real node's, and the step 1/1,000 of the default.
