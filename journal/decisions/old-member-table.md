# The member table of an old network

## Problem

At the target's churn, 900,000 members a year go for good, and every node keeps their tombstones. Only parts of that cost had been timed, so `fenwick bench members` came first.
One real node joins a network whose other members the benchmark plays. A real membership service could not play them, because it would have to verify and evict each one.

## Results

One run each, with 40,000 members on 3 cores of a shared AMD EPYC machine.

| | Before, 144,000 departures | After, 144,000 | After, 900,000 |
| --- | --- | --- | --- |
| First table | 13.8 s | 3.9 s | 4.1 s |
| Every tombstone | 310 s, 349 CPU-s | 51 s, 47 CPU-s | 293 s, 265 CPU-s |
| Requests and bytes until then | 74,000, 127 MB | 43,000, 123 MB | 309,000, 669 MB |
| Peak memory until then | 490 MiB | 220 MiB | 249 MiB |
| Start, and bytes read | 2.3 s, 90 MB | 1.1 s, 29 MB | 1.0 s, 55 MB |
| Disk | 89 MB | 103 MB | 544 MB |
| Memory and CPU under churn, after that start | 300 MiB, 158% | 161 MiB, 6.3% | 235 MiB, 6.2% |

The 89 MB and the 158% of the first column suggest that its last save missed the 5 s of a shutdown, and that it pulled again. That was not confirmed.

| Change | Gain by itself |
| --- | --- |
| One table change and one view for a difference of many pages | First table from 13.0 to 10.2 s |
| 4 pages in flight, so that their signatures are verified in parallel | From 10.2 to between 3.9 and 5.9 s. The 120,000 signatures still take about 8 CPU-s. |
| Evictions indexed by ring | 15 ms to 0.08 ms per report at 30,000 (`BenchmarkNearbyEvictions`) |
| A trailer with the versions in each archive file | A start reads 16 bytes per old tombstone, not 580. One file is scrubbed per lease duration instead. |
| For the pull: full pages, one verification in place of two, no urgent view, archiving as it goes, a sharded index, and a neighbourhood test without a ring walk | Measured only together, in the table |

## A wrong guess

One view alone made the first table take over 10 minutes. With 7 founders a node retains every key, so the step to 40,000 members compared the groups of 1.3 million cells, with a linear search for each exit.
The 209 small steps had hidden that, and a [recovery](network-recovery.md) would have met it too. Keys that a node loses are now compared by member, and a test checks that against the comparison by cell.

## With retirement

Disk and a newcomer's download grew by about 580 and 720 bytes per departure, until [retirement](retirement.md) replaced the archive. The benchmark now has the largest table between two daily snapshots:
4,000 members that will return, and 2 days of the others, each with 16 votes. So its figures do not depend on the age by construction, and it checks only that a snapshot empties that part: 48 MB on disk become 19, for 0.4 CPU-s.
That the table stays bounded through repeated snapshots is shown by `TestAgedSeeds`.

One run each, on a machine with a load average of 200 to 2,900. Each row adds to the previous one.

| Change | Duration | CPU under churn | Memory |
| --- | --- | --- | --- |
| Retirement | 1 min | 4.2% | 217 MiB |
| A view reads each record once; the active ring is a filtered copy; a save sizes its buffer | 2 min | 2.2% | 192 MiB |
| 90% of the joins are returns, as in the design, where all had been newcomers. Evicted members stay in the position index, and a view reuses its temporary slice. | 2 min | 1.8% | 171 MiB |
| Distant changes wait 8 s, not 2 s; one spare slice in place of a pool | 5 min | 1.4% | 127 MiB |

The third row changes the workload: a newcomer rebuilds the position index, with 18 MB of garbage, and a returner does not. `--returns 0` gives the earlier one.
Memory follows the garbage, because the collector's headroom is 30 s of allocation. A lower limit on that headroom was not tried: it would cost small, busy nodes more collections.

The first table takes 4.6 to 5.8 s at that load, of which 120,000 signatures are most. The benchmark still lacks the NAT code's member cache, which needs public addresses and so a network namespace.

## The authority's commands

| At 40,000 members | Before | After |
| --- | --- | --- |
| Offline `admit` with a million certificates (`BenchmarkOfflineAdmission`) | 23 s, 11.9 GB allocated | 1.7 s, 0.8 GB |
| `network status`: the survey, in the simulator with round trips of 80 ms (`-survey.members 40000`) | 0.4 s, or 1.1 s with 45% down; 15 MB to the gateway | Unchanged |
| `network status`: its evaluation on 32 rings (`BenchmarkEvaluateNetwork`) | 0.4 s | Unchanged |

Certificates that a gateway's table lacks move to immutable files of 4,096. An admission searches their bytes for its key, and `revoke` and `network recover` decode them. An offline admission also stops counting those members for balance.
An append-only ledger of all certificates would have kept that error. A survey of 60,000 members also reaches all of them, with a fourth level and up to 455 requests from one node.
