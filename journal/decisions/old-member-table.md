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

## What still grows with age

Disk and a newcomer's download grow by about 580 and 720 bytes per departure. Memory grows by 24 bytes, and by a whole record for the 3% that are nearby. Only [retirement](retirement.md) ends that.
Two costs that the benchmark does not reach were found by reading:

- A newcomer that completes a cell before its pull ends takes each later nearby tombstone for a new former holder, and builds a ring for it.
- A report names at most 256 nearby evictions, which the average cell exceeds after about 10 months. Rule 3 does not wait for the others.

Of the 6% of a core, views take 23%, garbage collection 21%, the first save 13%, and dials to the benchmark's silent members 14%. None of those depends much on age.
