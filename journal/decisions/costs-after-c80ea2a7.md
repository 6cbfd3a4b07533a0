# What the fixes after c80ea2a7 cost

Each series alternated two builds 3 times on a fresh VM with 32 cores. **`bench reclaim` was slower than with aa26e3ce in all 6 pairs, and the cause is the [second fsync](#the-cause).** Before these fixes it showed [no difference](speed-benchmarks.md), but both builds then had slow hand-offs.

| Series | First build | Second build |
| --- | --- | --- |
| `reclaim`, s: aa26e3ce; d244baf5 | 6.4, 7.0, 11.9 | 11.4, 24.1 (void, on a contended host), 16.1 |
| `reclaim`, s: aa26e3ce; 0070265a | 6.5, 7.9, 7.6 | 11.9, 14.9, 8.7 |
| Its hand-off, s | 2.4, 3.3, 3.0 | 7.7, 9.5, 3.3 |
| Its upload p99, ms | 39, 140, 56 | 436, 467, 58 |
| Its MB written | 4,211, 3,972, 4,237 | 4,554, 4,755, 4,668 |
| `reclaim`, s: 0070265a without `sync_ends`; with it (a contended host) | 9.2, 12.4, 25.7 | 13.3, 17.2, 12.4 |
| `join_wave_slows_reads.py`, worst read p99, s: aa26e3ce; d244baf5 | 3.00, 3.23, 2.78 | 0.33, 0.43, 0.29 |

The suspect was the [second fsync](../bugs/k14-torn-tail-hides-loss.md), whose entry has the uploads. The series without it is too noisy to confirm or clear it.

Of 400 aged simulator seeds, c80ea2a7 failed 5 and 149370bb failed 2: 7000018 and 7000337, with a lasting `possible_loss` ([causes](seed-campaigns.md#seven-seeds-with-a-lasting-alarm)). The fault scenarios passed at d244baf5, apart from the two of upgrades, which were skipped.

## The cause

One VM ran `bench reclaim --baseline 2s --probe-size 512MiB` with four builds on two disks, 3 times in random order. All 24 runs were valid. Each cell lists the three rounds.

| ext4 in memory | aa26e3ce | c80ea2a7 | 702b80dc without `sync_ends` | 702b80dc |
| --- | --- | --- | --- | --- |
| Hand-off, s | 2.3, 2.8, 2.2 | 2.9, 2.5, 3.0 | 2.3, 2.2, 4.4 | 14.8, 3.2, 2.4 |
| Prune phase, s | 2.9, 3.0, 2.8 | 2.4, 2.9, 2.8 | 2.8, 2.8, 2.6 | 2.2, 3.5, 3.3 |
| Its device writes, 1,000/s | 6.2, 6.0, 6.3 | 6.4, 6.3, 6.3 | 6.4, 6.3, 6.1 | 11.6, 11.8, 12.2 |

| The virtual disk | aa26e3ce | c80ea2a7 | 702b80dc without `sync_ends` | 702b80dc |
| --- | --- | --- | --- | --- |
| Hand-off, s | 5.4, 11.2, 4.4 | 6.6, 2.6, 5.8 | 6.1, 5.6, 7.1 | 4.3, 7.3, 9.8 |
| A flush during it, ms | 2.2, 4.7, 1.6 | 3.1, 0.9, 2.4 | 2.7, 2.6, 3.2 | 1.9, 2.8, 4.3 |
| Prune phase, s | 5.2, 4.0, 4.8 | 4.1, 4.2, 3.7 | 3.7, 4.0, 3.8 | 4.6, 4.6, 4.6 |
| Its device writes, 1,000/s | 8.5, 8.7, 8.7 | 8.3, 8.9, 9.5 | 9.2, 9.1, 9.2 | 16.9, 17.4, 15.9 |

- **The second fsync nearly doubles the device's writes,** and lengthens the prune phase by about 20% in 5 of 6 runs. The load stores 3,500 copies a second, each of which takes one more write and flush. Without it, 702b80dc matches the earlier builds.
- The slow hand-offs occur with every build, and follow the time of a flush. The one of 14.8 s was the first use of its device.
- The fsync stays, because it ends a miscounted copy, and [one fsync cannot](../bugs/k14-torn-tail-hides-loss.md). All 48 nodes share one disk here, and each stores 28 times as many copies a second as at the target network's peak.
