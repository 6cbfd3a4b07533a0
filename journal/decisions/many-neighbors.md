# 1,000 nodes with 370 neighbours each

## Problem

With one ring a node has 12 neighbours; with 32 rings among 1,000 nodes it has 370. Whatever a node does for each neighbour now happens 30 times as often.
All runs are `fenwick bench churn --rings 32`, once each, on a 32-core machine that other work shared.

| At first | Start | Idle node | Under churn |
| --- | --- | --- | --- |
| 300 nodes | 32 s | 45 MiB, 1.5% of a core | Valid, 2.4% of a core per node |
| 1,000 nodes, already skipping unchanged cells | 248 s | Not reported | Collapsed: 1,200 runnable threads, and 3,900 that waited for the disk |

The profiles were flat. A request costs about 0.5 ms on both ends together, mostly in wake-ups and cold caches, so 32 cores serve about 60 requests per node and second.
Counting the requests by method found the causes.

## Changes

Each is measured alone only where a figure says so.

| Cause | Change | Effect and cost |
| --- | --- | --- |
| The periodic comparison asked every neighbour | [One member per changed cell](periodic-check.md) | Idle traffic fell from 10.9 to 1.6 kB/s |
| One unanswered probe started about 14 more, and 5% of the nodes are briefly paused. Each built a whole status, 5.5% of the CPU time | Follow-ups start with the second failure. A synchronized node builds one report per round | 3.6 probes/s under churn. A loss of 20% of the nodes shows after 4 to 9 rounds, not 3 to 7 |
| At a start most neighbours are not up yet, so each node sent 22 probes/s, a third of its requests | No follow-ups during a catch-up, above 64 neighbours | 0.8 probes/s |
| A ring lost its slot in the [window](ring-catch-up.md) after 4 s, however overloaded the nodes were | It keeps the slot for 10 times the round trip beyond 150 ms | With the row above, 1,092 lease acquisitions and a start in 102 s. Without both, 2,768, and no start after 130 s |
| Three quarters of 1,000 nodes are near any member, so nearly all relayed its record at once | With several rings, every relay takes the random delay. Pushes beyond the first 64, and the comparisons after a departure, are spread out | Not measured alone. The last neighbour hears of a change up to 0.45 s later |
| The handshakes of a start raised the collector's headroom to 64 MiB. The connections then pinned 32 MiB of spans for 8 MiB of objects | The headroom grows by at most a quarter of the bytes allocated | 45 MiB with 286 connections became 31 MiB with 370, together with the devnet's memory limit |
| Handshakes took 11% under churn | X25519 without ML-KEM, because records are public | A fifth of each handshake, as [measured earlier](churn-read-latency.md) |
| Each reply started a goroutine | [The handler writes it](upload-cost.md) | About a tenth of an upload |

Two changes are in the devnet, because a node alone on its machine needs neither. Crowded nodes share half of the memory through `GOMEMLIMIT`.
They also run at nice 10 in one session: with a session each, the load generator had the share of one node, and 502 of 705 ms of read p99 passed before it sent the request.

## Wrong guesses and rejected options

- I expected connections to be expensive in memory. One holds about 17 kB of objects and 17 kB of stacks; the rest was fragmentation.
- I expected the retries of incomplete cells to cause the slow start, and gave them a window too. That alone did not stop the leases from lapsing. It stays, because it bounds those retries.
- `GOMAXPROCS=1` saved 2% of an upload's CPU time, and raised its p99.
- A read of a missing key dials about half of the 15 members that it asks. Asking only the group after 7 absent votes would halve that, but removes a safeguard against a wrong "not found". Not built.

## Result

One run each, all shorter and with fewer records than the default. **The read bound is missed at 31 nodes per core.**

| `bench churn` | Start, s | Idle: MiB, % of a core | Node cores | Read p99, ms: stored / any key | Missing keys unavailable |
| --- | --- | --- | --- | --- | --- |
| `--records 10000 --idle 15s --duration 50s`, shortly before 613c863 | 102 | 32.0, 0.60 | 26.7 of 32 | 705 | 0.07% |
| `--records 40000 --idle 33s --duration 60s` at 295ed45, stopped before its final verification | 85 | 28.8, 0.49 (empty: 27.3, 0.55) | 26.5 of 32 | 640 / 726 | 0.17% |
| 250 nodes, a quarter of the rates, `--records 50000 --idle 45s --duration 90s` at 54a1e2e, on a quiet machine | 53 | 23.2, 0.43 | 5.7 of 8 | 692 / 977 | 0.17% |
| The same for 120 s with `--returning 0.9 --repair-delay-bytes 1MB`, stopped while cells were still deferred | 55 | | 5.7 of 8 | 616 / 892 | 0.14% |

No read of a stored record failed. X25519, the paced pushes and the nodes' lower priority lie between the first two rows. They cut the generator's delay to 22 ms, and left the CPU time and the p99 about the same.
On 12 machines, the same rates and faults without missing keys took 24 cores and had a read p99 of 50 ms ([upload-cost.md](upload-cost.md)). So the tail comes from bursts on a nearly full machine.

A node still sends 32 requests a second: 8.4 summaries, 5.2 gossip messages, 5.0 heartbeats, 3.9 writes, 3.6 probes, 2.6 reads and 1.6 pings are the largest parts. Handshakes take 11% of its CPU time, the collector 13% and new views 5%.
The next steps would be to compare only a departed member's cells instead of its rings, and to rebuild only the changed rings of a view.

The last row ended 2,607 deferrals early for lack of 6 holders, after only 13 departures. Paused members count as missing, so with 5% paused few deferrals last.

## Against the first release

`timeout -s INT 300 fenwick bench churn --records 40000 --idle 20s --duration 45s`, with 1,000 nodes on a dedicated VM with 32 cores. Each build ran its own benchmark, in the order of the columns.
That of edc7aa7 reads no missing keys. The sizes were chosen for a run of under 270 s. **edc7aa7 was valid 3 times, and 1c66dc2 never.**

| | edc7aa7 | 1c66dc2 | edc7aa7 | 1c66dc2 | edc7aa7 | 1c66dc2 |
| --- | --- | --- | --- | --- | --- | --- |
| Result | Valid | **Timeout** | Valid | **Timeout** | Valid | **Void** |
| Wall time, s | 165 | Killed at 340 | 156 | Killed at 340 | 152 | 233 |
| CPU-seconds of the VM, measured by its host | 2,139 | 8,776 | 1,919 | 8,874 | 1,830 | 5,231 |
| CPU-seconds that the host withheld | 186 | 205 | 7 | 9 | 2 | 3 |
| Start, s | 13.0 | | 11.7 | | 8.8 | 66.1 |
| Idle and empty: MiB, % of a core | 11.4, 0.19 | | 11.3, 0.14 | | 11.1, 0.15 | 27.7, 0.45 |
| Idle after the upload | 12.9, 0.27 | | 13.0, 0.17 | | 13.1, 0.17 | 29.4, 0.45 |
| Node cores | 14.8 | | 12.9 | | 12.9 | 27.1 |
| Read p99, ms: stored / any key | 42.6 | | 36.8 | | 36.7 | 433 / 483 |
| Upload p99, ms | 654 | | 591 | | 490 | 6,203 |
| Failed reads of stored records; failed uploads | 0; 63 | | 0; 48 | | 0; 33 | 0; 8 |
| Missing keys unavailable | | | | | | 3 of 2,921; at the end 0 of 114 |
| After the faults: read p99; upload p99, ms | 7.3; 11.3 | | 6.2; 9.6 | | 6.3; 9.6 | 98; 4,324 |
| Final reclaim, scaled minutes | 11.1 | | 11.2 | | 11.0 | 11.0 |
| Departures; deletions | 20; 4,374 | | 20; 3,028 | | 20; 3,119 | 19; 1,604 |

The void run passed the final checks of 80,196 records and the prune logs. Its only violations were the two read bounds.

**The two timeouts are unexplained, and no result of their final checks is known.** Neither had exited 40 s after the SIGINT was due. My wrapper printed the output only after the exit, so even the phase is lost; a repeat should stream the progress lines.
Each used about 3,600 more CPU-seconds than the finished run in 107 more seconds, which is the whole machine. That suggests an overload rather than an idle wait, but does not show whether it would have ended.
The host withheld only 9 s from the second, so CPU contention on the host does not explain it.
