# Measuring returns and joins of full-size records

## Problem

The benchmarks used small records in memory, so they could not show why a real node needed 6 hours to reclaim. The measurement had to run the first release unchanged, on one machine and on many.

## Emulation

A slow filesystem interface inside the daemon could not run edc7aa7, and would hide readahead, the journal and fragmentation. So each node gets real ext4 on a loop device, whose requests a FUSE server delays as a disk head would,
and a network namespace, whose packets cross a switch that delays and drops them. The page cache is emptied whenever a disk has moved a tenth of its data.

| edc7aa7, `return`, 20 nodes | MB/s freed | kB per seek or operation | Read p99, ms | Upload p99, ms |
| --- | --- | --- | --- | --- |
| Capped VMs, 7.6 GB each | 35 | 331 to 529 | 2,682 | 6,351; one failed |
| Emulated, 1 GB each | 19.4, 23.3, 22.5 | 420, 390, 410 | 1,443, 1,388, 1,254 | 2,745, 3,868, 2,457 |

The bytes per seek agree. The emulated rate is lower, probably because edc7aa7's paced start weighs more at 1 GB. For the new code the two agree within 8%.
Emulated latencies are lower, because a client's bytes do not cross the node's link there.

Alternating with those runs, c100874 freed 109.6, 114.5 and 113.5 MB/s at 4.33, 4.24 and 4.28 MB per seek, with read p99 of 651, 694 and 698 ms and upload p99 of 976, 1,650 and 1,154 ms.
In `home` it used 83.5, 91.2 and 90.3% of the link against 35.7, 30.6 and 33.9%, with upload p99 of 1,578, 1,231 and 1,219 ms.

## Separate machines

[docs/benchmarks.md](../../docs/benchmarks.md) has the limits. One preload of 468,000 records served all runs on 80 machines, each with another returner, so the stores grew by 1% per run.
For each run the nodes restarted with `hour` = 2m for the eviction and repair, and again with 1h for the measurement. The final check read back a sample of 1 GB.

| Commit | Returner | Seconds | MB/s | Read p99, ms | Verdict |
| --- | --- | --- | --- | --- | --- |
| dd3276b | | 13.0 | 625 | 1,205 | Void: [large reads](read-connections.md) |
| 64c61d1 | 7 | 13.9 | 596 | 1,005 | Void. Starting the process from a cold disk took 2.5 s |
| 64c61d1 | 33 | 13.2 | 644 | 948 | Void: my script restarted the nodes during the final check |
| 8e3e887 | 60 | 13.1 | 648 | 929 | Valid |
| 8a09f1b | 20 | 14.0 | 613 | 895 | Valid |
| 8a09f1b | 47 | 14.0 | 634 | 971 | Valid |
| 8a09f1b | 77 | 14.9 | 600 | 923 | Valid, but under 610. It wrote 0.21 bytes per byte freed, probably in sorts |
| 8a09f1b, `--impaired` | 73 | 53.8 | 164 | 975 | Valid |

In the impaired run the proofs were 99% done after 13 s, and the last record was deleted after 25 s. One healthy node then reported 56 to 91 MB as unreclaimed.
I took that for the store's wait before it compacts large records, [wrongly](sorts-during-returns.md). Sorts ran during that return, and wrote 0.64 bytes per byte freed.

## Each change's share

| Build | Machines | MB/s |
| --- | --- | --- |
| edc7aa7 | 20 | 35 |
| [Sequential reads](sequential-layout.md), [the audit pipeline](prune-pipeline.md) and [no pacing](fast-return.md), one ring | 20 | 110, 122 |
| Also [32 rings](rings.md) | 80 | 600 to 634 |

With one ring a return involves 15 disks however many machines there are. Rings without sequential reads were not measured.
[Deferred repair](deferred-repair.md) does not change this benchmark, which waits for the repair: it avoids the surplus of shorter outages.

## Runs that I spoiled

- I let several nodes return in one preparation, to save time. Their ranges overlap, so that does not measure one return.
- I first measured with `hour` = 2m. Proofs then expire before a hard disk has finished them.
- Twice my script was late: once for the prompt to start the returner, and once (returner 3 at 8a09f1b) for the start of the benchmark. Neither run has a result.
- Returners 66 and 56 have no result either. My fixed schedule started the first before the stores had finished sorting, and was already in the past for the second.

## The series at 1c66dc2

The same limits, on new VMs. A simulator campaign ran on them at idle priority, and was stopped on the measured machines from before each arrival; it overlapped parts of the baselines.
The preload ran unthrottled with that campaign, and 18 of its 80 parts ended with a 503 from groups with several slow VMs. I repeated their ends. The caps were lifted during each eviction and repair.

| Returner | Missed, MB | Fetched after 4, 6, 8 and 10 s | Hand-off, s | Total, s | Over the roofline | MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| 11 | 89.8 | 12, 36, 59, 82 | 12.2 | 12.9 | 1.76 | 619 |
| 30 | 94.6 | 15, 30, 47, 70 | 13.8 | 14.4 | 1.82 | 554 |
| 52 | 75.3 | 19, 40, 64, 75 | 10.7 | 11.5 | 1.82 | 704 |
| 72, `--impaired` | 72.3 | 10, 31, 53, 72 | 11.1 | 20.3 | 3.18 | 388 |

I expected 680 MB/s from [the store's readahead](readahead.md). The disks are no longer the limit: 91 to 94% was freed after 10.7 s in each plain run. The time now follows the missed bytes.
The earlier series also freed 8.6 to 8.9 GB per run and this one 8.0, which weighs the fixed costs more.

The slowest run spent 1.5 s on the start and 0.6 until its first step. It then fetched only 7 to 8 MB/s for 6 s, and became active 0.9 s after it had all but 1 MB.
Those first pieces are the smallest, from many sources on cold connections. Whether the node's window or its 10 ms of queue held them back was not traced, and I tried no change.

**The impaired run is bound by the returner's disk, by arithmetic.** The other nodes had finished their proofs after 13 s, and those were 1.63 GB short of six for each freed byte.
That remainder is the returner's share, as the sixth prover wherever a group has the paused or the slow member. Deletions went on at 100 MB/s on about 25 nodes until 20 s.
Taking those cells over first would start that disk sooner, but it needs 11 s even at its cap.

| Other run | Seconds | Read p99; up to 64 KiB, ms | The same before the event | Verdict |
| --- | --- | --- | --- | --- |
| `return --rings 1`, 20 of 4 GB | 27.9 | 692; 354 | 625; 269 | Valid. 2.16 bytes written per byte uploaded |
| `home`, one newcomer | 120.0 | 843; 450 | 735; 472 | Valid |
| `home`, wave of 16 | 113.1 | 895; 502 | 1,161; 559 | Void |
| The same on other VMs | 112.0 | 627; 345 | 581; 343 | Valid |

I repeated the wave because its baseline was already over the bounds, and 5 of its 20 founders ran simulator seeds at half the usual speed or less. [hand-off-yield.md](hand-off-yield.md) has a wave's profile.
Joins read 8.7 to 8.9 bytes per byte freed in the background, against [7.67 under emulation](join-reads.md). Proofs account for 6.01 to 6.04; the rest was not attributed.

## The series with direct reads

**Question.** Do 80 machines reach 900 MB/s, and 610 with a paused and a slow neighbour, now that every proof comes from the device? One machine cannot answer it: the cells of 8 GB on 32 rings need 640 GB, and with smaller ones seeks decide the time.

**Answer: no. They reach 648 to 835, and 536 to 571.** The limits are those above, and the executable was in memory. One preload served all runs, so the stores and their unsorted records grew.
61 of its 80 parts first ended with 429 from slow VMs, for which a preload now waits. The rows are in order. "Traced" returners logged each operation, and "trial" has the [two changes that I dropped](return-timeline.md#changes).

| Returner | Build | Missed, MB | First proof, s | Total, s | Over the roofline | MB/s | Read p99; up to 64 KiB; before the return, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 11 | Traced | 66 | 1.6 | 9.7 | 1.50 | 835 | **1,058; 511**; 836 |
| 30, `--impaired` | Traced | 66 | 2.0 | 14.1 | 1.15 | 571 | 818; 421; 569 |
| 52 | Trial | 76 | 1.8 | 12.1 | 1.89 | 663 | 717; 423; 672 |
| 72, `--impaired` | Trial, traced | 82 | 2.3 | 16.3 | 1.30 | 503 | 780; 421; 770 |
| 20 | Trial, traced | 81 | 2.1 | 11.8 | 1.84 | 720 | **1,112**; 436; 801 |
| 7 | | 87 | 1.9 | 12.4 | 1.78 | 679 | 920; 394; 593 |
| 47, `--impaired` | | 80 | 2.5 | 15.6 | 1.29 | 536 | **1,047**; 440; 986 |
| 33 | | 88 | 2.7 | 13.5 | 1.89 | 648 | **1,032**; 441; 999 |
| 66, `--impaired` | | 86 | 1.6 | 15.7 | 1.29 | 549 | 782; 448; 741 |

**Bold runs are void.** Each of them had over 800 ms before its return, and the series at 1c66dc2 had 619 to 679 during it. I did not find whether these VMs, sorts in the later runs or the code explain that.

- **A plain return is bound by the returner's link.** The first byte arrives after 1.3 to 2 s, of which 0.8 to 1.5 are the start on a disk of 150 operations a second. The missed records then come at 9 to 9.5 MB/s, from up to 50 sources
  on cold connections, and the last comparisons take 0.8 s after the activation. Even at 11.5 MB/s that is 9.3 s for 80 MB, or 870 MB/s. At 1.1 TB only the link's share remains, which was not measured.
- **An impaired return is bound by the returner's disk.** It proved 1.79 GB from 1.9 to 14.0 s, at 151 MB/s while a job ran. The rooflines of 12.0 to 12.3 s and a first proof after 1.6 s allow 580 to 625 MB/s.

## The series with an early disk read

**Question.** Are returns among 80 machines valid, and how fast, now that [a holder's seek overlaps a round trip](read-connections.md#changes)? Does the share of reads above 3 MB explain their p99?
80 emulated machines on 32 cores had a p99 of 544 ms, but with 550 MB each, so their disks were busy for a fraction of a second. Only separate machines can hold 8 GB each.
The preload keeps seed 7, so that the series compare.

**Answer: all six are valid, and none reaches its rate.** The nodes ran f9a6f465 on new VMs with the same limits, and the generator had 8 cores. The delay and the loss stayed on during each preparation.

| Returner | Missed, MB | First proof, s | Total, s | MB/s; after the first proof | Read p99; up to 64 KiB, ms | Reads above 3 MB: share, %; median, ms | Before the return: p99; that share |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7 | 85 | 3.9 | 14.7 | 544; 738 | 670; 355 | 0.38; 1,020 | 572; 0.50 |
| 47, `--impaired` | 97 | 3.5 | 15.5 | 508; 658 | 667; 380 | 0.56; 993 | 680; 0.62 |
| 52 | 90 | 3.8 | 14.8 | 540; 723 | 767; 437 | 0.47; 1,024 | 776; 0.87 |
| 66, `--impaired` | 92 | 3.4 | 15.8 | 516; 655 | 666; 360 | 0.72; 986 | 583; 0.31 |
| 20 | 90 | 4.0 | 15.4 | 549; 743 | 682; 324 | 0.45; 1,035 | 568; 0.25 |
| 72, `--impaired` | 82 | 5.4 | 18.5 | 454; 640 | 728; 371 | 0.61; 1,063 | 594; 0.19 |

The first two returners were started through `devnet start`, whose own time on the cold disk counts: 1.3 s in the second. The others were started directly. For returner 52 the load began only at about the start of its process.
Six VMs were too slow to keep up with the preload. They had caught up before the first run, and none of them was a returner.

**The rates are lower than in the previous series, mostly by the start.** The first proof came after 3.4 to 5.4 s instead of 1.6 to 2.7. From then on a plain return took 10.8 to 11.4 s, against 10.5 and 10.8 with as many missed bytes, and an impaired one 12.0 to 13.1, against 12.1 to 14.1.
This time I also emptied the caches of inodes and directories before each start, as a reboot does; the previous series does not record that. One node then started 8 times on its capped disk, in turn:

| Seconds until its first log line | Without cached inodes | With them |
| --- | --- | --- |
| f9a6f465 | 1.9, 2.4 | 1.4, 1.4 |
| aa26e3ce | 2.4, 2.4 | 1.5, 1.5 |

So the start has not become slower, and the inodes of about 300 segments explain 0.5 to 1 s of the difference. The rest is not explained. Fewer, larger segments or a start that opens them later would shorten it; neither was tried.

**That no run is void cannot be credited to the change alone**, because the VMs differ and the builds did not alternate. The median read above 3 MB still takes 1 s, so a run in which they exceed 1% is likely to be void.

### One ring on 2 cores

`return --rings 1 --node-size 600MB --hour 10m --seed 1` should have alternated three times with a6acd1e, but only 2 cores of a busy machine were free. I stopped after three runs, which were all void and say nothing about the disks.

| Build | MB/s | Read p99, ms | Generator's lateness, p99 ms |
| --- | --- | --- | --- |
| a6acd1e | 55 | 1,556 | 121 |
| f9a6f465 | 22; one upload failed | 16,428 | 720 |
| a6acd1e | 44 | 4,765 | 233 |

The generator was already 92 ms late in the baseline of the second, against 11 and 29. Whether f9a6f465 also suffers more from a lack of CPU is not known.
