# The speed work against aa26e3ce, on one machine

What did the commits after 91e15c3b gain or cost? The baseline is the release aa26e3ce, so the differences include the fixes between those two. Medians of 3 runs:

| | aa26e3ce | After | Target | Verdict |
| --- | --- | --- | --- | --- |
| `reclaim`, s | 11.7 | 7.9 | 5.4 | Missed, and no gain shown |
| `churn`, cores | 14.5 | 12.9 | 11 | Missed; 10% less, outside the baseline's range |
| A join: CPU-seconds; calls | 16.8; 10,300 | 9.5; 7,100 | 4; 4,000 | Missed; both outside the baseline's range |
| A return: CPU-seconds; calls | 13.0; 8,450 | 11.4; 7,000 | 4; 4,000 | Missed; only the calls are outside that range |
| Uploads of 4 KiB; 256 KiB per second | 30,500; 942 | 31,300; 956 | At most 10% worse | Met |
| Reads of 4 KiB; 256 KiB per second | 189,000; 33,300 | 173,000; 32,600 | At most 10% worse | Met; the worst runs are 30% and 17% below the baseline's median |

The hand-off of `reclaim` takes either 2 to 3 s or 7 to 8.5 s with both commits, and that decides the median. The disk is known to be slow at times, but these runs have no timeline that shows it.
The prune phase is 9.8% longer. The newer commit's cores waited more for the host, most of all in its slowest `read`.

## Over 10% worse

- **The memory of a node that has just become idle:** 37.5 MiB instead of 26.2 in `churn`, 10 s after the upload, and 7% more in `events`, after 40 s. The largest node has 1.5 to 2.1 times as much.
  359b5a7d keeps a spare heap for 15 quiet seconds instead of 5, and [bought CPU time with that](process-costs.md). The [runs below](#the-cause-of-the-idle-memory) show a step at that commit. At d3172a92 those 60 nodes are back at 14 MiB when idle, and keep 15% more after a return.
- **Idle CPU:** 20% more in `churn` after the upload, and 21% in `events`. The later release of memory may fall into those windows of 10 s. That is not shown: 60 nodes over 20 s have no increase, and no profile was taken.
- **Upload p99 during the final reclaim of `churn`:** 209 ms instead of 30, but within the baseline's range. It is unexplained.
- Reads of missing keys failed 11 times in all instead of 7; uploads 18 times instead of 44.

## Method

Each series had a fresh dedicated VM with 32 AMD EPYC cores without AVX-512, and ext4 on a virtual disk. The two commits alternated, aa26e3ce first, 3 times and without a warm-up.
Each commit's own build ran both the benchmark and the nodes, with `--dir` under `/var/tmp` and a fresh seed. Every run is listed. `return` and the full-length `churn` were not run, for lack of time.

```sh
fenwick bench reclaim --baseline 20s
fenwick bench upload --size 4KiB,256KiB --interface http --duration 3s --max-bytes 400MiB --no-scenarios
fenwick bench read --size 4KiB,256KiB --interface http --duration 2s --records 20000 --max-bytes 200MiB --no-scenarios
fenwick bench churn --records 40000 --idle 10s --duration 45s
fenwick bench events --rounds 1 --hour 1m --idle 10s --settle 10s
```

## Reclaim, upload and read

All 18 runs were valid, and no request failed. Each turn of a commit ran the three benchmarks in this order.

| | aa26e3ce | 35954938 |
| --- | --- | --- |
| Seconds that the VM's cores waited for the host, over the three benchmarks | 24; 6; 6 | 27; 21; 50 |
| `reclaim`: seconds | 6.36; 12.19; 11.72 | 6.86; 11.29; 7.85 |
| Hand-off, s | 2.20; 8.49; 7.59 | 2.32; 7.43; 2.77 |
| Prune phase, s | 4.15; 3.70; 4.14 | 4.54; 3.86; 5.09 |
| Roofline, s | 2.9; 2.6; 2.8 | 3.0; 2.8; 3.0 |
| CPU-seconds of the nodes | 112; 173; 159 | 117; 166; 125 |
| Deletions per second | 108,700; 55,200; 57,900 | 98,700; 59,800; 86,300 |
| Deletions per CPU-second | 6,150; 3,900; 4,250 | 5,800; 4,070; 5,420 |
| Bytes moved per byte freed | 1.09; 1.08; 1.08 | 1.09; 1.07; 1.08 |
| MB read from the disk | 8,856; 8,963; 8,999 | 8,657; 9,274; 8,891 |
| MB freed | 3,079; 2,972; 3,013 | 3,035; 3,041; 3,059 |
| Audits (failed) | 3,990 (1); 4,360 (0); 4,280 (0) | 3,868 (0); 4,384 (2); 3,863 (0) |
| Read p99, ms | 14.7; 13.2; 12.5 | 18.4; 12.6; 13.1 |
| Upload p99, ms | 50.05; 246; 204 | 47; 236; 43 |
| `upload`, 4 KiB: per second | 29,390; 30,540; 31,221 | 31,279; 32,249; 28,191 |
| Its p99, ms | 46; 53; 48 | 35; 34; 38 |
| Its CPU-seconds | 68.7; 69.6; 70.2 | 67.1; 68.3; 63.6 |
| `upload`, 256 KiB: per second | 934; 969; 942 | 956; 917; 956 |
| Its p99, ms | 756; 664; 729 | 757; 754; 719 |
| Its CPU-seconds | 19.7; 19.1; 19.9 | 19.3; 19.1; 19.5 |
| `read`, 4 KiB: per second | 155,534; 189,486; 197,087 | 187,513; 172,790; 132,869 |
| Its p99, ms | 20.0; 15.9; 14.9 | 16.7; 16.7; 23.0 |
| Its CPU-seconds | 37.9; 42.0; 42.2 | 42.0; 41.0; 34.4 |
| `read`, 256 KiB: per second | 30,675; 33,274; 33,468 | 35,608; 32,562; 27,770 |
| Its p99, ms | 84; 74; 73 | 72; 72; 99 |
| Its CPU-seconds | 39.2; 41.8; 42.7 | 41.4; 41.2; 36.2 |

## Churn

All 6 runs were valid.

| | aa26e3ce | d3172a92 |
| --- | --- | --- |
| Cores under faults | 14.6; 13.8; 14.5 | 13.1; 12.9; 12.5 |
| Cores after the recovery | 7.3; 7.1; 6.9 | 7.1; 7.0; 6.6 |
| Start, s | 35.7; 31.7; 30.2 | 26.3; 27.1; 25.8 |
| Its CPU-seconds | 906; 746; 723 | 647; 677; 646 |
| Read p99, ms | 34.7; 34.9; 35.4 | 33.4; 15.4; 18.3 |
| The same with missing keys | 42.4; 43.4; 43.1 | 42.4; 42.1; 42.5 |
| Missing keys alone: p99, ms (failed) | 838 (3); 715 (2); 714 (2) | 673 (5); 690 (2); 664 (4) |
| Failed reads of saved records | 0; 0; 0 | 0; 0; 0 |
| Upload p99, ms (failed) | 405 (17); 336 (17); 445 (10) | 395 (3); 340 (5); 498 (10) |
| Handshakes per node and second | 0.65; 0.70; 0.68 | 0.37; 0.36; 0.37 |
| Audits (failed) | 1,926 (90); 1,975 (78); 1,940 (73) | 2,062 (74); 2,209 (94); 1,915 (80) |
| Deletions | 2,637; 2,697; 2,625 | 2,875; 3,026; 2,682 |
| Pauses, beside 19 departures | 288; 283; 269 | 292; 300; 281 |
| Final reclaim, scaled minutes | 10.8; 10.8; 11.1 | 12.2; 10.2; 11.7 |
| Read p99 during it, ms | 7.8; 9.2; 7.4 | 5.2; 6.0; 6.0 |
| Upload p99 during it, ms | 25; 304; 30 | **68; 209; 246** |
| Idle after the start: MiB | 20.8; 20.4; 20.4 | **32.8; 32.9; 33.3** |
| Idle after the start: % of a core | 0.41; 0.41; 0.40 | 0.17; 0.20; 0.18 |
| Idle after the upload: MiB | 26.3; 26.1; 26.2 | **38.0; 37.5; 37.5** |
| The largest node, MiB | 31.8; 35.9; 31.7 | **61.7; 60.0; 58.3** |
| Idle after the upload: % of a core | 0.149; 0.130; 0.147 | **0.177; 0.174; 0.185** |

## Events

All 6 runs were valid. To save time, `hour` and the settling time were half their defaults, and the idle rates come from 10 s. The CPU-seconds of aa26e3ce are well above its 9 to 10 of earlier runs, so only the ratios compare.

| | aa26e3ce | 0777f5fc |
| --- | --- | --- |
| Seconds that the VM's cores waited for the host | 22; 10; 20 | 14; 62; 59 |
| Join: CPU-seconds | 18.5; 16.8; 15.4 | 9.5; 9.0; 12.5 |
| Join: calls | 9,823; 10,252; 10,274 | 7,769; 7,080; 6,856 |
| Join: handshakes | 940; 1,017; 907 | 402; 398; 399 |
| Eviction: CPU-seconds | 14.1; 9.9; 9.7 | 8.5; 13.0; 6.5 |
| Eviction: calls | 6,613; 6,251; 6,438 | 6,310; 5,493; 3,899 |
| Eviction: handshakes | 118; 41; 180 | 99; 148; 93 |
| Return: CPU-seconds | 14.0; 13.0; 10.7 | 12.6; 11.4; 10.4 |
| Return: calls | 8,450; 7,851; 8,599 | 7,518; 7,038; 6,681 |
| Return: handshakes | 822; 680; 827 | 397; 428; 413 |
| Start: seconds | 13.8; 11.4; 11.1 | 11.2; 11.2; 10.3 |
| Start: CPU-seconds | 359; 285; 276 | 251; 243; 234 |
| Idle: calls per node and second | 5.3; 5.3; 5.3 | 5.3; 5.5; 5.5 |
| Idle: % of a core | 0.261; 0.266; 0.294 | **0.321; 0.332; 0.307** |
| Idle: MiB | 22.5; 22.4; 22.6 | 24.0; 24.5; 24.1 |
| The largest idle node, MiB | 31; 28; 30 | **43; 49; 44** |
| After the return: MiB | 25.1; 24.9; 25.0 | 27.5; 27.6; 27.3 |
| The largest node then, MiB | 59; 31; 30 | **74; 63; 66** |

## The cause of the idle memory

`bench events --nodes 60 --records 3000 --rounds 1 --hour 30s --idle 20s --settle 1s --probe-size 16MiB`, on 2 shared cores with ext4 in memory. Two alternating runs each, all valid.

| | Parent of 359b5a7d | 359b5a7d | d3172a92 |
| --- | --- | --- | --- |
| Idle: MiB | 13.5; 14.2 | 24.2; 21.8 | 14.0; 13.6 |
| After the return: MiB | 17.5; 17.5 | 25.1; 24.3 | 20.4; 19.8 |
| Idle: % of a core | 0.355; 0.373 | 0.329; 0.370 | 0.316; 0.323 |

## The earlier figures of the join wave

| `fenwick bench reclaim --baseline 20s`, alternating | f9a6f465 | With `--paused 0` | a6acd1e | beaaf46 | Target |
| --- | --- | --- | --- | --- | --- |
| Seconds to reclaim | **7.0, 7.9, 7.8** | 7.1, 9.5, 8.8 | 18.2, 16.2, 16.2 | 9.1, 11.0, 11.3 | 5 |
| Of those, hand-off | 2.3, 2.8, 2.9 | 2.5, 4.1, 3.2 | 3.0, 2.8, 2.9 | 6.5, 7.5, 7.8 | |
| CPU seconds of the nodes | **118, 123, 125** | 118, 141, 140 | 239, 224, 224 | 133, 149, 148 | 110 |
| Bytes read from the disk per byte freed | 2.8, 2.8, 2.9 | 2.7, 2.8, 2.7 | 7.1 | 0 | 3.5 |
| Read p99, ms | 14, 14, 16 | 20, 10, 16 | 12, 7, 7 | 11, 11, 11 | 50 |
| Upload p99, ms | 46, **61, 50.3** | 43, 147, 51 | 145, 94, 118 | 23, 30, 29 | 50 |

beaaf46 has one ring and proves from the page cache; its runs are void by its own read bound of 10 ms. The wave's [disk requests alone](wave-roofline.md) need an estimated 4.1 to 4.9 s.
