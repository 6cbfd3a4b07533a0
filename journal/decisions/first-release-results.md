# Results of the first release

These are the figures that edc7aa7 published. Every network had one ring, and `home` used small records.

Every figure here is measured on real processes. Simulated figures are in [capacity.md](capacity.md).
Unless stated, the sizes are the defaults, and the machine is a dedicated VM: 32 AMD EPYC cores, 125 GiB, ext4 on a virtual disk that writes about 2.5 GB/s, Linux 6.18, Go 1.26.
Its host has other tenants. A figure is the median of 3 runs, with the worst run in parentheses. Those runs alternated with the baseline, commit beaaf46, whose nodes ran under the newer commit's load generator:

```sh
git worktree add ../baseline beaaf46 && (cd ../baseline && go build ./cmd/fenwick)
fenwick bench reclaim --dir /var/tmp --binary ../baseline/fenwick
fenwick bench reclaim --dir /var/tmp
```

[baseline.md](baseline.md) lists every run, and the host's contention during it.

## Time to reclaim

`fenwick bench reclaim` at 81b6194, whose runs were all valid. The baseline's fastest run was void, with surplus left on one node, and is included.

| Figure | Result | Baseline | Target | Verdict |
| --- | --- | --- | --- | --- |
| Time to reclaim | **3.78 s** (3.91), 2.5 times as fast | 9.63 s (10.24) | | |
| Hand-off | 3.62 s (3.83) | 5.87 s (6.46) | | |
| Pruning after it | 0.15 s (0.28) | 3.76 s (4.42) | | |
| Over the disk roofline of about 1.3 s | 3.0 (3.0) | 7.6 (8.2) | At most 2 | **Missed** |
| Read p99; 1.3 ms without the wave | 6.5 ms (7.1) | 7.4 ms (7.5) | At most 10 ms | Met |
| Upload p99 | 79 ms (81) | 28 ms (31) | | Worse than the baseline |
| Bytes moved per byte freed | 1.055 (1.061) | 1.055 (1.058) | At most 1.2 | Met |
| Deletions per second | 182,000 (176,000) | 71,600 (67,200) | | |
| Deletions per CPU-second | 8,960 (8,450) | 5,370 (5,230) | | |
| Node CPU time | 77 s (82), on 21 cores | 128 s (132), on 13 cores | | |

The roofline counts only the hand-off's writes. The same disk, which handles one request at a time, also frees the surplus (0.5 s) and syncs 3,500 replica writes a second, and is busy throughout the wave.
Uploads are slower because they queue there. The processors leave little room too: 77 CPU-seconds are 2.4 s on 32 cores, and the load limit that keeps read p99 under 10 ms uses about two thirds of them.
The journal has the [disk's costs](disk-operations.md), and the [profile and next steps](join-wave-cpu.md).

| Variant | Time to reclaim | Read p99 | Target | Verdict |
| --- | --- | --- | --- | --- |
| `reclaim --paused 0` | 4.03 s (4.05) | 6.8 ms (7.2) | `reclaim` takes at most 1.2 times as long | Met: 0.94 |
| `starvation` | 4.38 s (4.43) | 7.2 ms (7.6) | At most 1.2 times `reclaim` | Met: 1.16. The three rounds gave 1.12, **1.21** and 0.98. |
| The same: the rest, once it is provable | 0.51 s (0.69) | | 60 s | Met |
| `reclaim --tuning background.unthrottled=true` (a0466bd) | 3.65 s (3.94) | 53 ms (75) | A control | Void by read p99 in every run, as intended |

## Pruning

Commit 4c80751. The roofline is 8 hashes of each record, at the 1.48 GB/s of one SHA-256 stream on one core. The target of 15,000 deletions per CPU-second at 4 KiB is met.

| Command | Deletions per CPU-second | Of the roofline | Deletions per second | The baseline's two rates, and the ratios to them |
| --- | --- | --- | --- | --- |
| `prune` | 27,400 (26,500) | 61% of 45,000 | 486,000 (467,000) | 24,000 and 533,000: 1.14 and **0.91** |
| `prune --cold` | 21,200 (20,600) | 47% | 148,000 (147,000), reading 18.4 GB from the disk | Not run |
| `prune --size 1KiB` | 65,500 (63,800) | 36% of 180,000 | 1,190,000 (1,105,000) | Not run |
| `prune --size 1MiB` | 137 (128) | 78% of 175 | 2,630 (1,990) | 121 and 2,600: 1.13 and 1.01 |

`prune` keeps 18 cores busy and the baseline 22. Its rate per second lies within the baseline's range of 431,000 to 575,000.

## Uploads and reads

`fenwick bench upload --duration 2s --no-scenarios`, and `read` likewise, at e75ff54. Rates are records per second.

| Case | `http` | Its p99, ms | `client` | `cli` | Roofline |
| --- | --- | --- | --- | --- | --- |
| Upload 1 KiB | 44,600 (40,800) | 29 (30) | 38,800 (34,900) | 23,700 (22,800) | 329,000 |
| Upload 4 KiB | 33,900 (32,800) | 28 (29) | 33,300 (31,000) | 21,300 (20,900) | 82,000 |
| Upload 256 KiB | 1,060 (1,050) | 576 (599) | 1,080 (1,060) | 971 (957) | 1,290 |
| Upload 4 MiB | 69.9 (68.0) | 598 (614) | 68.2 (64.5) | 62.4 (60.9) | 80 |
| Read 1 KiB | 210,000 (198,000) | 14 (15) | 114,000 (107,000) | 1,380 (1,160) | 16 million |
| Read 4 KiB | 189,000 (180,000) | 15 (17) | 109,000 (107,000) | 1,390 (1,350) | 3.9 million |
| Read 256 KiB | 30,600 (29,600) | 83 (86) | 17,900 (16,600) | 1,220 (1,180) | 61,000 |
| Read 4 MiB | 1,470 (1,300) | 53 (60) | 1,170 (1,060) | 330 (285) | 3,800 |

The rooflines are calculated from rates that the upload runs measured. An upload writes 7 copies to a disk of 2.36 GB/s. A read hashes each byte once and sends it once over loopback TLS, on 32 cores.
Neither counts the cost per request, which limits small records: through HTTP, the nodes and the generator keep 26 cores busy. A `cli` read includes the start of a process.

Uploads of 4 MiB reach 84% (83) of the disk's bandwidth through `http`, 80% (80) through `client` and 76% (75) through `cli`. The target of 70% is met.

`fenwick bench upload --size 4KiB --interface http --duration 3s`, and `read` likewise, compare 4c80751 with the baseline and run the scenarios. All its runs were valid, so no request failed during a fault.

| Figure | `upload` | `read` | Target |
| --- | --- | --- | --- |
| Peak rate per second | 33,600 (31,200) | 195,000 (180,000) | |
| The baseline's, and the ratio to it | 30,400 (20,500): 1.11 | 170,000 (142,000): 1.14 | |
| Read p99 with a node killed at 70% of the peak | 8.2 ms (10.3) | 8.4 ms (9.4) | 100 ms: met |
| Read p99 with a node paused | 7.6 ms (9.3) | 11.2 ms (12.6) | 100 ms: met |
| Upload p99 with a node killed | 26 ms (36) | 11 ms (12) | |
| Upload p99 with a node paused | 19 ms (21) | 15 ms (20) | |
| Read p99 with a hot record | | 9.4 ms (12.0) | |
| Small reads' p99 behind 982 (929) reads/s of 4 MiB | | 6.8 ms (7.4) | |

## Deep, wide and slow networks

These have fewer runs, and no comparison with the baseline.

| Command | Runs | Result | Target | Verdict |
| --- | --- | --- | --- | --- |
| `deep`, on a busy machine (010561f) | 3 | 383 MiB (405); serving 4.3 s (5.2) after a crash; reclaimed in 11.3 s (16.5); 1,068 bytes to reconcile; growth of 6.8 (12.5) for 10 times the records | 512 MiB; 10 s; 120 s; 64 KiB; 10 | Met, except the growth in one run |
| `home` on 48 VMs of 2 cores with capped links and disks (c0512f4) | 3 | 27.1 s (27.9); read p99 185 ms (193); link fraction 0.61 (0.60) | 500 ms; 0.7 | Latency met. Link **missed**: links idle at the start, between pieces, and while the last newcomers finish |
| `home` on VMs of 1 core (d35f9e4) | 1 | 24.8 s; read p99 738 ms; link fraction 0.66 | The same | **Void**, cause not isolated. The current code lacks that commit's overlap of pieces, and has not run on separate machines |
| `peak --gateway` for 60 s under churn: 1,000 nodes, 32 rings, 12 VMs of 8 cores (just before 54a1e2e) | 1 | 6,000 uploads/s, of which 0.07% failed; p99 387 ms; read p99 116 ms; the nodes used 54 cores. At 500 uploads/s, read p99 50 ms | 15,000/s on 100 cores; 500 ms | **Missed**, and void by read p99. 8,000/s overloaded the machines |
| The same without churn, while one machine loses power | 1 | Upload p99 3.6 s, read p99 872 ms; 15 of 360,000 uploads failed | 500 ms | **Missed**. Every acknowledged record was read back |
| `churn --records 40000 --idle 33s --duration 60s`, 32 rings, on a shared machine (295ed45) | 1 | Ready in 85 s; read p99 640 ms, and no read of a stored record failed; 0.17% of missing keys unavailable; no surplus after 8.6 scaled minutes; the nodes used 26.5 cores | 120 s; 100 ms; 1%; 30 | **Void** by read p99: 32 cores are too few. Stopped before the final verification |
| Idle nodes in that run | 1 | PSS of 28.8 MiB, and 35.4 MiB on the largest; 0.49% of a core, and 0.55% while empty | 32 MiB; 0.5% | Met by the means with records |

The journal has the setups of [`home`](home-links.md),
[`peak`](peak.md) and [`churn`](churn-runs.md), and the measurements of [take-over](take-over.md), [audit batches](audit-batches.md) and the [controls](controls.md).

![CPU, memory and traffic per idle node](width.svg)

## Against Garage 2.2.0

[`scripts/compare-garage.sh`](../../docs/benchmark-method.md#requests) at a0466bd, 3 alternating runs on 16 cores of a shared machine, with `--duration 5s` and `prune --records 200000`.
The targets are 10 times the uploads, 5 times the reads and 20 times the deletions. Garage's rates exclude its wait of 625 s.

| At 4 KiB | Fenwick (range) | Garage (range) | Ratio (worst) |
| --- | --- | --- | --- |
| Uploads per second | 16,066 (16,058 to 17,448) | 526 (478 to 580) | 30.5 (27.7) |
| Reads per second | 93,843 (88,031 to 120,240) | 5,513 (4,972 to 8,117) | 17.0 (10.8) |
| Deletions per second | 311,424 (241,518 to 346,430) | 4,207 (3,955 to 4,321) | 74.0 (55.9) |
| Deletions per cpu second | 29,130 (26,910 to 34,017) | 358 (337 to 375) | 81.4 (71.7) |
