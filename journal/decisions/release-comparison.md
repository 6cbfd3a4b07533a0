# Pruning, uploads and reads against the first release

No figure should be over 10% worse than at edc7aa7 unless it bought something. **Several are**, and some are unexplained.
Each build ran its own load generator. 0f7a784 has 32 rings unless stated. A figure is the median of 3 alternating runs, with the worst in parentheses. Every finished run was valid.

## 32 cores

A VM with 32 AMD EPYC cores. Its host withheld them for 12, 1,043 and 3 s in the runs of edc7aa7, and for 281, 426 and 7 s in those of 0f7a784, so the worst runs show the host.

```sh
fenwick bench prune  --dir /var/tmp --probe-size 32MB --timeout 60s
fenwick bench upload --dir /var/tmp --probe-size 32MB --timeout 60s --duration 1s --no-scenarios --records 20000 --max-bytes 500MB   # and read
```

| `prune` | edc7aa7 | 0f7a784 | Ratio |
| --- | --- | --- | --- |
| Deletions per second | 606,000 (306,000) | 582,000 (520,000) | 0.96 |
| Deletions per CPU-second | 27,200 (21,500) | 23,500 (22,300) | **0.86** |
| Audits | 478 | 1,022 | |

| Uploads per second: edc7aa7; 0f7a784 | `http` | Its p99, ms | `client` | `cli` |
| --- | --- | --- | --- | --- |
| 1 KiB | 42,400 (8,650); **38,100** (36,300) | 29 (164); **42** (48) | 36,000 (6,140); 34,700 (31,700) | 20,000 (7,570); **17,100** (16,100) |
| 4 KiB | 31,000 (8,510); 31,900 (27,900) | 33 (123); **43** (46) | 30,500 (9,370); 29,800 (26,900) | 18,600 (8,900); **15,800** (15,400) |
| 256 KiB | 1,050 (770); 1,035 (1,015) | 589 (920); **702** (722) | 1,080 (812); 1,041 (1,030) | 1,010 (780); 994 (964) |
| 4 MiB | 72.3 (55.5); 66.0 (65.6) | 552 (807); **698** (705) | 66.4 (55.2); 64.4 (63.3) | 61.6 (53.4); 57.0 (54.4) |

**Reads have no usable median.** One run of 0f7a784 hit my limit of 170 s before its reads, and the host slowed another: 53,000 reads of 4 KiB a second, as it slowed edc7aa7 to 83,700.
This is the third pair alone, in which both were undisturbed.

| Reads per second: edc7aa7; 0f7a784 | `http` | Its p99, ms | `client` | `cli` |
| --- | --- | --- | --- | --- |
| 1 KiB | 238,000; **213,000** | 12.5; 13.7 | 124,000; **109,000** | 1,470; 1,350 |
| 4 KiB | 230,000; **173,000** | 12.5; **16.5** | 126,000; **104,000** | 1,500; **1,300** |
| 256 KiB | 33,400; 32,200 | 77; 74 | 19,400; **16,900** | 1,320; **1,180** |
| 4 MiB | 1,480; 1,500 | 51; 53 | 1,150; 1,160 | 290; 346 |

## 8 cores

| `fenwick bench` | edc7aa7 | 1 ring | 32 rings |
| --- | --- | --- | --- |
| `prune --records 150000`: per second | 281,000 (276,000) | 331,000 (292,000) | **216,000** (205,000) |
| The same per CPU-second | 48,000 (47,500) | 47,000 (42,600) | **29,300** (28,500) |
| `read --duration 1s --records 10000`: 4 KiB, `http` | 76,400 (73,700) | | **55,800** (51,400) |
| `deep --records 500000 --scale-factor 1` at 37b1784, both runs: seconds to reclaim | 0.63, 0.70 | 0.60, 0.52 | 0.65, 0.47 |
| The same: peak MiB | 118, 129 | **144, 248** | **148, 153** |
| The same: bytes to reconcile | 1,050 | 1,092 | **33,852** |
| 3,000,000 records at e4da410, one run: seconds; peak MiB | 3.7; 251 | | **4.9; 309** |

The 11% by which `deep` had seemed slower at 500,000 records did not recur: four more pairs, beside another job, gave medians of 0.74 s and 0.72 s. In one of them edc7aa7 peaked at 265 MiB.

## What the losses bought

| Loss | Cause |
| --- | --- |
| Pruning per CPU-second | An audit covers one cell, and 32 rings make 1,022 of 144. The profile is flat: signatures take 8%, and path checks, holes, the log, the cell search and probes 2 to 4% each. Only audits across cells would remove that. Rings spread a return over many disks. |
| Bytes to reconcile | One comparison per ring. The limit is 65,536. |
| Small reads | The [plain runtime](plain-runtime.md) explains 14%. At 4 KiB through `http` the loss is 25 to 27%, and the rest is **not explained**. |
| Large uploads' p99 | Probably their [parts](large-records.md), which take 13 to 24% more processor time and spare the entry node's uplink. |
| Small uploads' p99, `cli` uploads, reads of 256 KiB through `client` and `cli`, `deep`'s memory, and its time at 3,000,000 records | **Not explained** |

[request-cost.md](request-cost.md) has later profiles of the small reads and uploads.

## After the small audits

Three alternating runs on 32 cores, all valid, with `--duration 1s --no-scenarios --records 20000`. 4 KiB is from ac722cf, and the other sizes from f363feb with `--max-bytes 300MB`.
With [small audits](small-audits.md) and two hash lanes, `prune` makes 1.24 times the deletions per CPU-second of edc7aa7. The hosts that I checked lack AVX-512; with it, the lanes would gain less.

| Per second: edc7aa7; now | `http` | `client` | `cli` | p99 of `http`, ms |
| --- | --- | --- | --- | --- |
| Upload 1 KiB | 38,800 (25,500); 35,700 (32,700) | 31,300 (30,200); 32,000 (26,000) | 20,000 (18,200); 17,800 (16,500) | 28.7 (68.5); 47.2 (56.2) |
| Upload 4 KiB | 30,800 (30,700); 31,300 (28,000) | 28,800 (27,500); 28,900 (27,300) | 17,300 (17,200); 16,300 (15,800) | 31 (32.8); 57 (61.6) |
| Upload 256 KiB | 1,020 (774); 907 (865) | 1,060 (965); 915 (887) | 928 (922); 894 (856) | 592 (835); 724 (814) |
| Upload 4 MiB | 68.6 (67.7); 59.2 (57.8) | 65 (63.6); 60.1 (56.6) | 59.8 (58.3); 53.5 (53.3) | 607 (660); 868 (920) |
| Read 1 KiB | 209,000 (203,000); 178,000 (177,000) | 103,000 (103,000); 93,200 (91,500) | 1,330 (1,310); 1,350 (1,230) | 14.3 (15.1); 17.4 (19.4) |
| Read 4 KiB | 180,000 (177,000); 171,000 (170,000) | 94,100 (87,400); 92,500 (90,700) | 1,320 (1,310); 1,310 (1,180) | 16.8 (17); 18.1 (18.2) |
| Read 256 KiB | 31,000 (30,700); 30,300 (29,700) | 17,500 (17,100); 17,200 (15,300) | 1,180 (1,120); 1,100 (996) | 86.7 (87); 77.4 (78) |
| Read 4 MiB | 1,430 (1,410); 1,380 (1,360) | 1,130 (1,080); 1,080 (1,050) | 310 (274); 300 (254) | 55.3 (57.8); 65 (65.3) |

Large uploads are up to 14% slower, and so are reads of 1 KiB through `http` by 15%. I profiled neither these nor the uploads' p99.

## Figures of earlier code at 99842dd

| `fenwick bench reclaim --baseline 3s` | aaa2532 | a6acd1e | Target |
| --- | --- | --- | --- |
| Seconds to reclaim | **6.4, 8.9, 14.3** | 29.1, 18.9, 14.1 | 5 |
| Of those, hand-off, which is above 3 when the VM's disk writes slowly | 2.5, 5.1, 6.1 | 16.2, 6.7, 2.9 | |
| Seconds with `--paused 0` | 14.0, 14.9, 6.9 | 17.7, 18.1, 16.1 | |
| CPU seconds of the nodes | **111, 137, 170** | 357, 247, 195 | 110 |
| Bytes read from the disk per byte freed | 2.9, 2.9, 2.9 | 7.2, 7.1, 7.1 | 3.5 |
| Read p99, ms | 14, 16, 11 | 9, 8, 7 | 50 |
| Upload p99, ms | **73, 302, 304** | 755, 401, 105 | 50 |

| | Commit | Result | 42cce5c |
| --- | --- | --- | --- |
| `fenwick bench upload --interface http --no-scenarios --duration 5s --max-bytes 512MiB`: 4 KiB uploads per second; every run valid | 92fd9b4 | 32,300, 31,200, 29,000 | 26,000, 32,400, 31,500 |
| The same for 256 KiB | | 1,187, 1,032, 1,010 | 1,363, 1,110, 1,029 |
| `fenwick bench read --interface http --no-scenarios --records 20000`: 4 KiB reads per second; every run valid | 0fcc1fe | 195,000, 215,000, 220,000 | 169,000, 210,000, 223,000 |
| The same for 256 KiB | | 30,500, 32,700, 32,200 | 31,400, 31,700, 31,800 |

| `fenwick bench return` | 80 machines of 8 GB, each run | The same, `--impaired` | 20 of 4 GB, `--rings 1` | edc7aa7, 20 of 7.6 GB: void | Target |
| --- | --- | --- | --- | --- | --- |
| MB freed per second | 619, **554**, 704 | 388 | 146 | 35 | 610; 100 with one ring |
| Minutes for 1.1 TB at that rate | 29.6, **33.1**, 26.0 | 47 | 126 | 520 | 30 |
| Seconds from the start of the process | 12.9, 14.4, 11.5 | **20.3** | 27.9 | 214 | Impaired: 1.2 times |
| MB that the returner had missed | 90, 95, 75 | 72 | 48 | | |
| Read p99, ms | 671, 619, 646 | 679 | 692 | 2,682 | 1,000 |
| The same up to 64 KiB | 418, 332, 410 | 438 | 354 | 505 | 500 |
| Upload p99, ms | 1,191, 767, 1,224 | 1,116 | 1,157 | 6,351 | 1,500 |
| Bytes written per byte freed, with sorts of uploads | 0.04, 0.17, 0.002 | 0.32 | 0.035 | | 0.1 with one ring |

### Emulated on one machine

Runs of c100874 alternated with edc7aa7 on a busy machine with 32 cores. Every run of edc7aa7 was void by read latency.

| Command and figure | Result | edc7aa7 | Target |
| --- | --- | --- | --- |
| `return --rings 1`: MB freed per second | 113.5 (109.6) | 22.5 (19.4) | 100 |
| MB read per seek | 4.28 (4.24) | 0.41 (0.39) | 4 |
| Read p99; upload p99, ms | 694 (698); 1,154 (**1,650**) | 1,388 (1,443); 2,745 (3,868) | 1,000; 1,500 |
| Bytes written per byte uploaded; per byte freed | 2.03; 0.003 | | 3; 0.1 |
| `home --nodes 16 --node-size 400MB`: share of the link | 90% (**83.5**) | 34% (31) | 85% |
| Read p99, ms | 744 (887) | 1,547 (1,864) | 1,000 |

One valid `return --rings 1` of 1c66dc2 on the idle machine freed 127 MB/s at 4.77 MB per seek, with a p99 of 443 ms for reads and 895 for uploads.

Two of the `home` runs were void because a store exceeded the space bound by up to 0.9 MB, probably through uploads in progress, for which the bound now allows.

With `--uplink-mbit 20` (2b7743d, one run) no request failed, but the run is **void**: read p99 was 1,674 ms, and a client's 2 MB alone take 0.8 s of such a link.
A large read takes 1.06 peer bytes per byte (target 1.2), and a large upload 1.05 from its entry node (target 2.5), on separate machines at 7765d7c.

| ac722cf | 32 rings | edc7aa7 |
| --- | --- | --- |
| `starvation`: seconds to reclaim | **4.73** (5.08) | 4.13 (4.19) |
| Its read p99; upload p99, ms | 23 (23); 61 (80) | 7.2 (7.2); 60 (67) |
| `prune`: deletions per second | 705,000 (699,000) | 466,000 (451,000) |
| Per CPU-second, with a target of 15,000 | 33,300 (31,500) | 26,900 (26,600) |

`upload` and `read` ran with `--duration 1s --no-scenarios --records 20000`: 4 KiB at ac722cf, and the other sizes at f363feb with `--max-bytes 300MB`. In brackets is the ratio to edc7aa7, which should be at least 0.9.
**Upload p99 through `http` is 1.2 to 1.8 times that of edc7aa7.** [The journal](release-comparison.md) has the worst runs, the latencies, `deep`, and the known causes.

| Per second | `http` | `client` | `cli` |
| --- | --- | --- | --- |
| Upload 1 KiB | 35,700 [0.92] | 32,000 [1.02] | 17,800 [**0.89**] |
| Upload 4 KiB | 31,300 [1.02] | 28,900 [1.00] | 16,300 [0.94] |
| Upload 256 KiB | 907 [**0.89**] | 915 [**0.86**] | 894 [0.96] |
| Upload 4 MiB | 59.2 [**0.86**] | 60.1 [0.92] | 53.5 [**0.89**] |
| Read 1 KiB | 178,000 [**0.85**] | 93,200 [0.90] | 1,350 [1.01] |
| Read 4 KiB | 171,000 [0.95] | 92,500 [0.98] | 1,310 [0.99] |
| Read 256 KiB | 30,300 [0.98] | 17,200 [0.98] | 1,100 [0.93] |
| Read 4 MiB | 1,380 [0.97] | 1,080 [0.96] | 300 [0.97] |
