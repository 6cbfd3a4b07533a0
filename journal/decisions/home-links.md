# The join wave on home links and hard-disk operation rates

## Setup

48 virtual machines with 2 cores (AMD EPYC), one node each: 32 founders and 16 newcomers. Round trips between nodes take 80 ms, and each machine is capped at 100 Mbit/s each way
and 150 disk operations per second. The load generator has its own machine, with no added delay.

```sh
fenwick devnet create --dir net --hosts HOSTS --nodes 32 --spares 16 --hour 1h --capacity 8GiB [--tuning LINE]
fenwick bench home --network net/network.json --token TOKEN --gateway THIRTY_URLS --newcomer SIXTEEN_URLS [--records 600000]
```

After the preload, the link and disk caps are applied, `node-0` and `node-16` are paused and the page caches are emptied. 12 or 22 s later every newcomer runs `fenwick devnet add`.
The load is the default, 500 reads/s and 125 uploads/s. The three runs of a round ran at the same time on separate machines. The caps were lifted for the final checks. Every run was valid, and no request failed.

## Results

"Floor" is `minBytesPerSecond` in `internal/qos`, the least rate of the adaptive budget. It is now 24 MiB/s: see [take-over.md](take-over.md).
Rounds 1 and 2 are commit ecb288b, and rounds 3 and 4 are 114cec8. Read-ahead was the machines' 8 MiB in round 1, and Linux's usual 128 KiB afterwards.

| Background budget | Round | Records | Time to reclaim, s | Of which pruning, s | Worst 10 s read p99, ms | Link fraction |
| --- | --- | --- | --- | --- | --- | --- |
| **Adaptive, floor 24 MiB/s** | 4 | 300,000 | 25.3 | 0.0 | 222 | 0.64 |
| | 4 | 300,000 | 24.0 | 0.7 | 198 | 0.69 |
| | 3 | 600,000 | 43.9 | 1.1 | 194 | 0.77 |
| Adaptive, floor 2 MiB/s | 1 | 300,000 | 24.6 | 0.4 | 227 | 0.66 |
| | 2 | 300,000 | 26.8 | 0.1 | 190 | 0.62 |
| | 3 | 600,000 | 44.2 | 0.3 | 211 | 0.72 |
| `fixed_bytes_per_second` of 32 MiB | 1 | 300,000 | 38.7 | 1.5 | 180 | 0.44 |
| | 4 | 300,000 | 35.7 | 1.4 | 168 | 0.46 |
| `unthrottled` | 1 | 300,000 | 25.1 | 0.2 | 284 | 0.64 |
| | 2 | 300,000 | 25.9 | 0.5 | 258 | 0.64 |
| | 3 | 600,000 | 43.9 | 0.2 | 308 | 0.75 |
| Adaptive, floor 2 MiB/s, 4 pieces of a join at a time instead of 2 | 2 | 300,000 | 26.5 | 1.1 | 186 | 0.67 |

- The read bound of 500 ms holds everywhere, even unthrottled. This workload is limited by the newcomers' links, so it does not show the failure of unthrottled audits.
- The adaptive budget is as fast as none, and its worst read p99 is 57 to 114 ms lower in the same round.
- I chose the fixed budget to just fill the link, since a received byte is charged 3 times. That was wrong: the newcomers' proofs come out of the same budget, and the wave took about 1.5 times as long.
- **The link target of 0.7 is missed at 300,000 records and met at 600,000.** From about 3 s to 20 s the newcomers fetch 10.2 MB/s of the 12.4 available. The rest is the first 2 to 3 s,
  and the last 4 to 6 s, in which some newcomers have finished and others have not. Neither the budget nor more concurrent pieces shortens that, so the number of pieces stays 2.

## Not comparable

- The disk cap counts operations. It has no seek time and no limit on bytes, so a read below the cap is as fast as an SSD's.
- The caches are emptied once, and a node's data then fits in memory, so repeated proofs and the newcomers' proofs are warm. [take-over.md](take-over.md) keeps the cache cold.
- The foreground load uses more than the intended half of the disk: the kernel counted 96 writes and 13 reads per second on each old node before the wave, about 3 operations per durable write where the benchmark assumes 2.
- No variant has three runs at one size and commit.

## After the run-queue limit and confirmed take-overs

The same setup on other machines, one run after the other. All were valid.

| Commit | Data directory | Time to reclaim, s | Worst 10 s read p99, ms | Link fraction |
| --- | --- | --- | --- | --- |
| c0512f4 | As above | 27.9, 27.1, 26.7 | 182, 193, 185 | 0.61, 0.60, 0.62 |
| e75ff54 | On a volume where a write with fsync counts as 8 to 10 operations, not 2 to 3 | 34.0, 30.0, 36.8 | 284, 235, 256 | 0.50, 0.59, 0.55 |

The second row came first, and I took it for a regression before I saw that the volume differed. In its first run one newcomer started 2 s early and one of 8,423 uploads failed; its third had 10% more records.

The first row is still about 2.5 s slower than round 4. The series did not alternate, so the cause is not established. The candidate is the save of the member table that each take-over now requires of the old group:
the foreground load already uses about 110 of the 150 disk operations per second. The next step is to append those records to a log, in place of rewriting the table.

## Idle links between pieces

### Emulation

48 network namespaces on one shared host, joined by a user-space TUN forwarder with 76 ms of round-trip delay, 100 Mbit/s each way, a 100 ms queue and an MTU of 60,000.
The data is in memory, and **no disk cap applies**. The workload is the one above.

### Trace

- The table exchange ends 0.55 s after the start, the lease comes at 0.65 s, and the first batch arrives at 1.1 to 1.7 s.
- The two pieces of a join share the link, so they tend to end together. The link then idles for about 0.8 s: the comparisons with two more members, then measure, summary and list of the next pieces.
- In strict rotation a slow source, at 1.5 s per batch against 0.4 s, comes to hold several slots of the window.
- If another newcomer's step changes the group of a cell, its members no longer count, and the node compares with every outside source in the stale view. That took 0.5 to 3 s, often at the very end.
- The newcomers' shares differ: 220 MB against a mean of 192 MB in one run. That alone caps its fraction at 0.87.

### Changes

1. The heartbeat round spaces its dials in the background, and counts replies meanwhile. The lease comes at 0.55 s.
2. A batch goes to a source that has none in progress.
3. A piece of at most 2 GiB stops counting towards the limit of 2 once it has one fetch window left, for at most 2 such pieces. Large pieces keep the limit, which bounds the surplus.

| Emulated, 300,000 records | Hand-off, s | Link fraction | Worst 10 s read p99, ms |
| --- | --- | --- | --- |
| Before (dccce45) | 22.6, 29.3, 26.3 | 0.69, 0.55, 0.62 | 184, 231, 191 |
| Changes 1 and 2 (cbb624a) | 24.1, 24.3 | 0.67, 0.66 | 180, 206 |
| **All three** (d35f9e4) | 23.0, 23.9, 22.0, 21.6 | 0.70, 0.68, 0.74, 0.76 | 181, 176, 201, 191 |
| All three, and `syncCell` fails at once if the group has changed (not committed) | 21.8 | 0.71 | 180 |

All were valid. Other load on the host varied, and the spread is as large as the gain of any single change. A first run of older code, under heavy CPU steal, gave 0.60.
The last row adds `MatchGroup` on the current view as a condition for asking the outside sources. One run does not show a gain.

`fenwick bench reclaim` took 4.32, 4.13, 3.71, 3.62 and 3.30 s before, and 4.22, 4.52, 3.82, 3.37 and 3.79 s after, in alternating pairs. The means are 3.82 and 3.94 s: no gain, and a loss of 3% would be within the noise.

### On separate machines

One run of d35f9e4 with the setup at the top, but with **1 core per node**, which also runs the network's tunnel. The newcomers started about 10 s after the caps.

| Time to reclaim, s | Link fraction | Worst 10 s read p99, ms | Read p99 of the whole run, ms |
| --- | --- | --- | --- |
| 24.8 | 0.66 | **738** | 501 |

**The run is void, because reads exceeded 500 ms, and it misses 0.7 too.** No request failed, and the checks of placement and logs passed.
The cause is not established. The single core is one candidate. Another is change 3, which allows more concurrent reads of cold, capped disks, and the emulation cannot show that.

The control run of the earlier code failed in its preload with "close group unavailable". The script restarted the nodes with the same keys and empty disks while others of the first run could still be up, which is the probable cause.
The next step is that control, with 2 cores per node. Until then **change 3 is reverted** (61fb993), because the read bound matters more than the link fraction.
