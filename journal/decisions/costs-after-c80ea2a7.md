# What the fixes after c80ea2a7 cost

Each series alternated two builds 3 times on a fresh VM with 32 cores. **`bench reclaim` was slower than with aa26e3ce in all 6 pairs, and the cause is not known.** Before these fixes it showed [no difference](speed-benchmarks.md), but both builds then had slow hand-offs.

| Series | First build | Second build |
| --- | --- | --- |
| `reclaim`, s: aa26e3ce; d244baf5 | 6.4, 7.0, 11.9 | 11.4, 24.1 (void, on a contended host), 16.1 |
| `reclaim`, s: aa26e3ce; 0070265a | 6.5, 7.9, 7.6 | 11.9, 14.9, 8.7 |
| Its hand-off, s | 2.4, 3.3, 3.0 | 7.7, 9.5, 3.3 |
| Its upload p99, ms | 39, 140, 56 | 436, 467, 58 |
| Its MB written | 4,211, 3,972, 4,237 | 4,554, 4,755, 4,668 |
| `reclaim`, s: 0070265a without `sync_ends`; with it (a contended host) | 9.2, 12.4, 25.7 | 13.3, 17.2, 12.4 |
| `join_wave_slows_reads.py`, worst read p99, s: aa26e3ce; d244baf5 | 3.00, 3.23, 2.78 | 0.33, 0.43, 0.29 |

The suspect was the [second fsync](../bugs/k14-torn-tail-hides-loss.md), whose entry has the uploads. The series without it is too noisy to confirm or clear it. The next step is a bisection from c80ea2a7 on a disk of steady speed.

Of 400 aged simulator seeds, c80ea2a7 failed 5 and 149370bb failed 2: 7000018 and 7000337, with a lasting `possible_loss` ([causes](seed-campaigns.md#seven-seeds-with-a-lasting-alarm)). The fault scenarios passed at d244baf5, apart from the two of upgrades, which were skipped.
