# The baseline

The baseline is the first commit at which `fenwick bench reclaim` completes validly: **beaaf46**, tagged `baseline`. It is also the first on which the benchmark runs.
With the load generator of series 1 to 3 it was valid only at a reduced size, `--records 100000 --baseline 3s`, in 2 of 3 runs; at full size it failed the read p99 bound of 10 ms and no other check.
With the [current generator](load-generator.md) it is valid at full size too.

```sh
git worktree add ../baseline beaaf46 && (cd ../baseline && go build ./cmd/fenwick)
fenwick bench reclaim --dir /var/tmp --binary ../baseline/fenwick
```

All runs are on a dedicated 32-core VM, with the newer commit's load generator. The rows of one series alternated. A run with a p99 over 10 ms is void.

| Series | Records | Commit | Time to reclaim, s | Read p99, ms | Valid |
| --- | --- | --- | --- | --- | --- |
| 1 | 300,000 | beaaf46 | 14.00, 10.20, 11.37 | 11.8, 10.2, 12.2 | 0 of 3 |
| 1 | 300,000 | e762fc8 | 6.94, 6.14, 6.21 | 7.9, 9.0, 7.9 | 3 of 3 |
| 1 | 300,000 | e762fc8, `--paused 0` | 6.45, 6.85, 6.98 | 9.3, 9.97, 9.1 | 3 of 3 |
| 2 | 100,000 | beaaf46 | 8.03, 8.36, 6.22 | 10.2, 9.7, 8.8 | 2 of 3 |
| 2 | 100,000 | 968f7a7 | 2.77, 5.67, 2.82 | 9.9, 7.4, 8.3 | 3 of 3 |
| 2 | 300,000 | 968f7a7 | 7.07, 6.84, 6.63 | 9.4, 8.3, 10.2 | 2 of 3 |
| 3 | 300,000 | d29c460 | 7.76, 7.59, 7.02 | 11.2, 11.9, 9.9 | 1 of 3 |

In series 1 the baseline's medians were 7.66 s of hand-off, 3.25 s of pruning after it, 4,540 deletions per CPU-second and 8.8 times the roofline; e762fc8 had 5.93 s, 0.49 s, 6,330 and 5.2.

Two earlier single runs at full size: beaaf46 took 8.27 s and was void at 11.4 ms; ffe8335, the next change of the main job, was valid at 10.13 s with `--baseline 3s`.
So the baseline varies from 8.3 to 14 s, and its ratio is approximate.

The last three commits did not alternate with each other. The VM's processors waited for the host's for 49 to 85 s per run in series 3, about 5 s per run of e762fc8, and 104 s in the baseline's slowest run.
968f7a7 holds a take-over back until the previous piece is pruned, and d29c460 raises the budget's floor from 2 to 24 MiB/s. Either may have cost time or latency; alternating e762fc8 with d29c460 would show it.

## With the current load generator

Two changes to the generator each lower p99 by 20 to 25%, so these latencies cannot be compared with those above. No run was repeated or left out.
The host wait is the time that the VM's processors waited for the host's. Where one round ran several commands, it is their sum.

| Series | Commit and command | Time to reclaim, s | Read p99, ms | Upload p99, ms | Node CPU, s | Host wait, s | Valid |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | beaaf46 | 10.52, 10.66, 11.02 | 9.3, 8.8, 9.8 | 24, 28, 39 | 143, 144, 154 | 20, 8, 44 | 3 of 3 |
| 4 | a0466bd | 4.42, 4.31, 4.29 | 7.0, 6.9, 6.9 | 91, 107, 88 | 91, 85, 85 | 54, 169, 28 | 3 of 3 |
| 4 | a0466bd, `--paused 0` | 4.79, 5.30, 4.71 | 7.0, 7.7, 7.9 | 57, 79, 92 | 96, 100, 93 | The same rounds | 3 of 3 |
| 4 | a0466bd, `starvation` | 4.41, 5.57, 4.44 | 6.5, 8.2, 7.1 | 51, 90, 91 | 88, 103, 87 | The same rounds | 3 of 3 |
| 4 | a0466bd, unthrottled | 3.13, 3.94, 3.65 | 75, 53, 49 | 212, 252, 246 | 76, 83, 79 | The same rounds | 0 of 3 |
| 6 | 91c386b | 8.36, 6.57, 7.94 | 15.7, 6.1, 5.8 | 48, 17, 19 | 134, 107, 113 | 176, 29, 3 | 2 of 3 |
| 6 | a1d55b5 | 4.59, 4.15, 4.16 | 7.2, 6.6, 6.6 | 43, 52, 162 | 90, 84, 83 | 49, 2, 4 | 3 of 3 |

Series 6 separates the nodes' gain from the generator's. Under one generator, the nodes with the run-queue limit and batch hashing are 1.9 times as fast as those of 91c386b (1.6 times as fast as its best run).
The gain is in time, not in latency: on a quiet host 91c386b has the lower read p99, and a much lower upload p99. So the margin under 10 ms comes from the generator.

Series 5 alternated beaaf46 with e75ff54. The host waits were 33, 9 and 8 s in the baseline's rounds of 80 s, and 25, 73 and 39 s in the others, of 355 s. Only the runs marked void were void.

| Command | Figure | beaaf46 | e75ff54 |
| --- | --- | --- | --- |
| `prune` | Deletions per CPU-second | 23,948, 23,706, 23,995 | 29,147, 27,013, 27,760 |
| | Deletions per second | 559,221, 535,372, 549,343 | 416,681, 408,473, 396,932 |
| `prune --cold` | Per CPU-second; per second | | 20,739, 21,674, 21,365; 134,947, 141,435, 133,889 |
| `prune --size 1KiB` | The same | | 64,474, 63,445, 60,850; 1,018,455, 1,011,056, 993,462 |
| `prune --size 1MiB`, all **void** | The same | | 143, 138, 140; 1,867, 1,858, 1,904 |
| | Bytes allocated beyond the records, on the node reported | | 1,155,072, 1,163,264, 1,159,168, for 805, 785 and 814 records |
| `upload --size 4KiB --interface http --duration 3s` | Per second | 28,254, 31,879, 29,083 | 34,772, 33,501, 32,843 |
| | Read p99 in ms: kill; pause | | 8.0, 7.9, 7.5; 8.0, 13.9, 8.5 |
| `read`, likewise | Per second | 168,345, 173,195, 162,170 | 201,432, 199,477, 189,612 |
| | Read p99 in ms: kill; pause | | 8.9, 10.1, 8.8; 12.6, 9.3, 11.1 |
| | Read p99 in ms: hot record; behind large reads | | 16.1, 9.4, 9.8; 7.5, 7.5, 7.5 |

Records per second at e75ff54 with `--duration 2s --no-scenarios`, in the same rounds:

| Case | `http` | `client` | `cli` |
| --- | --- | --- | --- |
| Upload 1 KiB | 44581, 46060, 40775 | 38755, 39200, 34877 | 23690, 23652, 22771 |
| Upload 4 KiB | 35591, 32758, 33887 | 33312, 33487, 31042 | 21487, 20855, 21341 |
| Upload 256 KiB | 1058, 1074, 1053 | 1063, 1079, 1092 | 971, 992, 957 |
| Upload 4 MiB | 69.9, 68.0, 72.5 | 68.2, 64.5, 70.3 | 62.4, 60.9, 64.6 |
| Read 1 KiB | 213231, 198024, 210409 | 118880, 107281, 113746 | 1405, 1161, 1381 |
| Read 4 KiB | 189404, 179938, 190611 | 108816, 107380, 114000 | 1390, 1346, 1423 |
| Read 256 KiB | 31255, 30574, 29557 | 17929, 16626, 18521 | 1222, 1176, 1234 |
| Read 4 MiB | 1472, 1303, 1486 | 1172, 1056, 1168 | 330, 285, 360 |

The slower `prune` came from its single slot, and [disk-operations.md](disk-operations.md) explains the 1.16 MB.

## Series 6

beaaf46 alternated with 4c80751, whose harness gives the nodes of both a timer slack of 250 µs. The host waits were 317, 16 and 15 s in the baseline's rounds, and 138, 33 and 26 s in the others.
The baseline's first `read` was void, with a read p99 of 186 ms after the kill. Every other run was valid.

| Command | Figure | beaaf46 | 4c80751 |
| --- | --- | --- | --- |
| `prune` | Deletions per CPU-second | 21,845, 24,041, 24,123 | 27,397, 26,495, 27,650 |
| | Per second | 430,781, 575,032, 532,589 | 529,690, 486,371, 467,285 |
| `prune --size 1MiB` | Per CPU-second; per second | 113, 121, 121; 2,359, 2,595, 2,684 | 128, 137, 138; 1,986, 2,629, 2,775 |
| `prune --cold` | The same | | 20,642, 21,187, 21,993; 147,296, 147,557, 154,435 |
| `prune --size 1KiB` | The same | | 63,786, 65,464, 66,982; 1,105,238, 1,190,416, 1,198,413 |
| `upload --size 4KiB --interface http --duration 3s` | Per second | 20,500, 30,934, 30,353 | 33,618, 31,152, 34,481 |
| | Read p99 in ms: kill; pause | 9.1, 8.8, 7.8; 8.4, 9.3, 7.7 | 10.3, 6.8, 8.2; 9.3, 7.6, 7.5 |
| `read`, likewise | Per second | 142,102, 171,171, 170,239 | 179,937, 195,155, 194,645 |
| | Read p99 in ms: kill; pause | 186, 11.7, 9.0; 22.7, 8.3, 8.9 | 8.4, 9.4, 8.3; 11.2, 10.5, 12.6 |
| | Read p99 in ms: hot record; behind large reads | 11.2, 7.5, 8.7; 11.1, 13.9, 10.8 | 8.1, 12.0, 9.4; 6.7, 7.4, 6.8 |

`deep` at 010561f, three runs on the shared machine while other tests ran: 405, 382 and 383 MiB; voting 4.3, 5.2 and 2.8 s after the crash; reclaimed in 11.3, 16.5 and 5.6 s.
For 10 times the records, the restart grew 8.4, 6.6 and 6.6 times, and the time to reclaim **12.5**, 5.9 and 6.8 times. Memory was 341 MiB at d29c460; the collector's longer interval is the likely cause of the rise.

## Series 7

beaaf46 alternated with 61fb993, and every run was valid. The host waits were 29, 24 and 5 s in the baseline's rounds, and 32, 20 and 45 s in the others, which had three waves each.

| Command | Figure | beaaf46 | 61fb993 |
| --- | --- | --- | --- |
| `reclaim` | Seconds | 8.634, 10.935, 8.068 | 4.278, 3.939, 4.207 |
| | Hand-off | 5.879, 7.816, 5.727 | 4.275, 3.936, 4.178 |
| | Roofline | 1.303, 1.561, 1.425 | 1.357, 1.387, 1.350 |
| | Read p99 in ms | 8.6, 7.9, 8.1 | 7.6, 6.8, 7.3 |
| | Upload p99 in ms | 23, 32, 45 | 51, 49, 106 |
| | Node CPU-seconds | 126, 146, 130 | 88, 83, 84 |
| `reclaim --paused 0` | Seconds; read p99 | | 4.078, 4.241, 4.459; 7.3, 6.9, 7.6 |
| `starvation` | Seconds; read p99 | | 4.534, 4.138, 4.186; 7.8, 6.2, 6.7 |
| | The rest, once provable | | 0.594, 0.575, 0.609 |

Runs with the same settings, before peer protocol 3 and on another VM, took 3.6 to 3.9 s at a roofline of 1.2 to 1.3 s. That is about the same ratio to the roofline.

## Series 8

beaaf46 alternated with 81b6194. The host waits were 24, 7 and 5 s in the baseline's rounds, and 38, 32 and 17 s in the others, which had three waves each.
The baseline's first run was void: node-16 had 145 surplus replicas at the end. I did not look for the cause in that old code. Every other run was valid.

| Command | Figure | beaaf46 | 81b6194 |
| --- | --- | --- | --- |
| `reclaim` | Seconds | 9.522, 10.243, 9.630 | 3.905, 3.651, 3.778 |
| | Hand-off | 6.462, 5.826, 5.871 | 3.826, 3.371, 3.624 |
| | Roofline | 1.290, 1.254, 1.266 | 1.317, 1.290, 1.270 |
| | Read p99 in ms | 7.5, 7.0, 7.4 | 7.1, 6.5, 5.9 |
| | Upload p99 in ms | 25, 28, 31 | 68, 79, 81 |
| | Node CPU-seconds | 132, 128, 127 | 82, 76, 77 |
| `reclaim --paused 0` | Seconds; read p99 | | 4.053, 3.843, 4.032; 7.2, 6.8, 6.8 |
| `starvation` | Seconds; read p99 | | 4.376, 4.425, 3.704; 7.6, 7.2, 6.1 |
| | The rest, once provable | | 0.507, 0.689, 0.448 |

The waits for stalled members by themselves, with `reclaim --baseline 2s` in four alternating pairs, all valid:

| Figure | 61fb993 | 81b6194 |
| --- | --- | --- |
| Seconds | 3.773, 3.908, 3.713, 3.776 | 3.622, 3.655, 3.499, 3.504 |
| Hand-off | 3.628, 3.905, 3.710, 3.773 | 3.399, 3.320, 3.404, 3.340 |
| Read p99 in ms | 8.0, 7.2, 7.0, 6.2 | 7.0, 7.1, 7.1, 6.6 |
| Upload p99 in ms | 35, 73, 38, 73 | 49, 72, 57, 71 |

That is 6% of the time and 10% of the hand-off. The rest of the difference between Series 7 and 8 is the machine's.
