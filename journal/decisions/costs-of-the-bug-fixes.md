# What the bug fixes cost: 23a98cf3 against aa26e3ce

The two commits alternated 3 times, aa26e3ce first, on a fresh VM with 32 AMD EPYC cores, with the first four commands of the [earlier series](speed-benchmarks.md#method). A difference counts only if the median is outside the range of aa26e3ce. Bold marks those that are worse.

- **Worse in `churn`:** idle memory, idle CPU after the upload, and both p99 during the final reclaim. The cause of those latencies was not examined.
- **Better,** among others: the cores, start and read p99 of `churn`, uploads of 4 KiB (by 4%), and the p99 of `upload`.
- `reclaim` takes 10.3 s against 8.9. That is inside the range of all 3 runs of aa26e3ce, but above its 2 valid ones, as are the CPU time and upload p99. It writes 8% more than those 2. An earlier series traced a slower `reclaim` to the [second fsync](costs-after-c80ea2a7.md#the-cause).

The first turn of aa26e3ce had a contended host, which widens its ranges. Its `reclaim` is void by a read p99 above 50 ms. The other 23 runs are valid. Requests failed only in `churn`, and no read of a saved record did.

| | aa26e3ce | 23a98cf3 |
| --- | --- | --- |
| Seconds that the cores waited for the host, over the four benchmarks | 673; 21; 20 | 86; 21; 84 |
| `reclaim`, s | 15.12 (void); 8.45; 8.94 | 10.25; 13.15; 8.55 |
| Hand-off, s | 5.75; 2.85; 3.07 | 4.10; 7.45; 3.30 |
| A flush during it, ms | 1.76; 0.83; 0.82 | 1.40; 2.96; 0.89 |
| Prune phase, s | 9.36; 5.60; 5.86 | 6.15; 5.69; 5.25 |
| CPU-seconds of the nodes | 239; 142; 145 | 161; 206; 139 |
| MB read | 11,156; 8,426; 8,536 | 8,413; 8,927; 8,754 |
| MB written | 5,019; 4,259; 4,320 | 4,631; 4,731; 4,630 |
| MB freed | 3,045; 2,899; 2,936 | 2,921; 2,911; 3,000 |
| Read p99, ms | 113; 21.9; 14.4 | 18.9; 21.9; 13.1 |
| Upload p99, ms | 242; 66; 54 | 224; 266; 56 |
| `upload`, 4 KiB: per second | 13,366; 26,042; 26,135 | 25,238; 27,214; 27,390 |
| Its p99, ms | 90; 48; 62 | 36; 35; 34 |
| `upload`, 256 KiB: per second | 646; 907; 893 | 874; 937; 896 |
| Its p99, ms | 1,103; 790; 802 | 840; 705; 760 |
| `read`, 4 KiB: per second | 68,379; 165,332; 158,723 | 165,678; 173,517; 160,656 |
| Its p99, ms | 40.6; 18.8; 21.4 | 18.8; 18.0; 18.2 |
| `read`, 256 KiB: per second | 16,384; 32,040; 32,237 | 30,526; 32,261; 32,491 |
| Its p99, ms | 175; 70; 80 | 80; 80; 73 |
| `churn`: cores under faults | 17.7; 15.6; 16.7 | 17.7; 14.7; 14.9 |
| Cores after the recovery | 8.2; 8.0; 8.3 | 9.3; 7.6; 7.6 |
| Start, s | 44.6; 33.6; 34.2 | 31.4; 28.5; 26.6 |
| Read p99, ms | 36.2; 35.1; 36.1 | 31.0; 27.7; 28.4 |
| The same with missing keys | 46.2; 44.2; 45.7 | 45.4; 43.5; 43.5 |
| Missing keys alone: p99, ms (failed) | 793 (1); 1,040 (3); 1,044 (2) | 667 (1); 673 (2); 675 (3) |
| Upload p99, ms (failed) | 1,022 (8); 394 (6); 402 (16) | 1,638 (6); 476 (8); 675 (11) |
| Audits (failed) | 1,999 (109); 1,900 (67); 1,974 (81) | 1,828 (90); 1,907 (72); 2,116 (60) |
| Final reclaim, scaled minutes | 9.9; 11.4; 11.4 | 8.1; 11.9; 10.7 |
| Read p99 during it, ms | 12.7; 10.6; 11.0 | **15.8; 7.6; 23.2** |
| Upload p99 during it, ms | 45; 40; 38 | **1,293; 241; 3,049** |
| Idle after the start: MiB | 20.9; 20.6; 20.7 | **33.2; 32.9; 33.7** |
| Idle after the start: % of a core | 0.35; 0.44; 0.44 | 0.29; 0.24; 0.20 |
| Idle after the upload: MiB | 26.1; 26.1; 26.1 | **36.0; 37.1; 38.1** |
| The largest node, MiB | 43; 42; 32 | **54; 66; 62** |
| Idle after the upload: % of a core | 0.243; 0.173; 0.165 | **0.273; 0.258; 0.273** |
