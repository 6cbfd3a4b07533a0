# What the device does in a join wave, and how fast it can

## Problem

`fenwick bench reclaim` takes 6.7 to 8.2 s against a target of 5, with a disk that is [busy for over 94% of each phase](wave-timeline.md). That share counts any request in flight, so it does not show a limit.
**No change below shortened the wave, and none is in the product.**

## The requests of a wave

One trace of `block:block_rq_issue` on a VM with 32 AMD EPYC cores, and ext4 without a journal, mounted with `discard`. The run wrote 3.8 GB, read 8.8 GB and freed about 3.0 GB.
It had stalled for about 2 s before its first bulk write, for an unknown reason; the table starts after that.

| Part | Seconds | Requests |
| --- | --- | --- |
| Hand-off | 1.6 | 850 writes a second of about 2.2 MB: 1.8 GB/s |
| Take-overs | 0.5 | Almost no bulk request |
| Proofs | 3.7 | 4,100 reads a second of about 570 kB: 2.4 GB/s. About 5,000 reads of up to 32 KiB, most in the first second |
| Holes | 0.9 | 3,600 discards |
| Throughout | | 2,600 to 5,600 small writes a second, nearly as many writes of inodes, and 300 to 2,300 flushes |

Per byte freed, that is 1.25 bytes written, 2.9 read and one discarded. The inode is written with each fsync because its modification time has changed.

## The device

A program without any of this project's code, on such a VM, one run:

| Work | Rate |
| --- | --- |
| Direct reads into huge pages, from 128 KiB to 2 MiB, 46 threads | 4.4 to 4.6 GB/s; 4.4 with 4 threads |
| Reads of 4 KiB; an overwrite of 4 KiB with its fsync, 46 threads | 12 µs; 30 µs each |
| Writes of 2 MiB with an fsync, 16 threads: buffered; direct from huge pages | 1.7 to 2.2 GB/s; 2.4 and 3.4 |
| Holes of 1 to 16 MiB; of 128 KiB | 6.1 to 8.0 GB/s; 1.7 |
| Reads of 0.53 s beside writes of 0.49 to 0.65 s; beside holes of 0.17 s | 1.05 s; 0.74 s |

**The costs add, so overlapping the hand-off, the proofs and the holes gains nothing**, except in the 0.8 s of the start and the take-overs, when the device has no bulk work.

## The roofline

[wavedisk.go](../models/wavedisk.go) issues only a wave's requests, beside 3,500 durable small writes a second. These runs directly followed the waves below, on their VM.
**Its totals are too small**: I took 6.6 GB of proofs and 2.44 GB freed from a run with fewer records, and the defaults have 8.4 and 3.0. The last column scales those two phases, and is computed.

| Run | Writes, s | Reads | Holes | Total | Scaled |
| --- | --- | --- | --- | --- | --- |
| 1 | 1.57 | 1.45 | 0.65 | 3.67 | 4.2 |
| 2 | 1.70 | 1.65 | 0.66 | 4.02 | 4.6 |
| 3 | 1.64 | 1.76 | 0.86 | 4.26 | 4.9 |
| `-direct` | 1.36 | 1.38 | 0.60 | 3.33 | 3.9 |

So the device needs 4.2 to 4.9 s, and with the start and the take-overs 5.0 to 5.7. **That leaves no room for the target, but it does not explain 7.5 s.**
The largest gap is in the proofs, which read at 2.4 GB/s where the program gets 3.8 to 4.6. Its cause is not known. Removing the wait for uploads, together with smaller reads, did not close it.
The program reads bytes that it has just written, and the wave bytes that are 20 to 40 s old, so the host's cache may differ. That is a guess, and the next thing to test.

## Shorter queues for uploads

The program on a busy machine with the same kind of disk, one run each unless a range is given. Latencies are those of one small write with its fsync.

| Variant | Total, s | p99 during the writes, ms | During the reads |
| --- | --- | --- | --- |
| Commits of 3 MiB, reads of 512 KiB (5 runs) | 3.7 to 5.3 | 45 to 175 | 84 to 159 |
| Write-back in steps of 512 KiB, reads of 256 KiB (4 runs) | 3.9 to 5.2 | 13 to 22, once 182 | 45 to 66 |
| Reads of 128 KiB | 5.3 | 69 | 27 |
| The I/O priority class IDLE for all but uploads | 5.5 | 33 | 24 |

IDLE was not built, because steady uploads or another program could starve proofs and repairs. Direct writes were not built either: they gain about 0.3 s, and a newcomer would then serve every first read from the device.

Two were built, for a store with 8 commits in half a second: `sync_file_range` for each 512 KiB of a bulk commit, and divided proof reads. The first is the commit 4589cab1, which was reverted.
`bench reclaim --baseline 15s --seed 1` on the 32 cores, two alternating rounds, without the final verification:

| Variant | Seconds | CPU-s | Upload p50; p99, ms |
| --- | --- | --- | --- |
| Unchanged; the first is the traced run with the stall | 9.5, 7.6 | 139, 125 | 22, 19; 1,868, 55 |
| Write-back in steps | 7.3, 8.0 | 123, 128 | 16, 17; 48, 48 |
| Also reads of 128 KiB, in place of the wait for uploads | 7.7, 8.1 | 130, 131 | 14, 15; 49, 125 |

With 14 nodes, 7 newcomers and one ring on 6 cores, in 3 alternating pairs, the steps lowered upload p99 from 80, 72 and 83 ms to 71, 68 and 60, and raised the time from 3.2, 3.6 and 3.6 s to 3.6, 3.9 and 3.7.
**So they probably gain 5 to 20 ms of p99, and may cost time.** One undisturbed control is too little to add a system call to the write path.

## The comparison at f9a6f465

[docs/benchmarks.md](../../docs/benchmarks.md) has the alternating series, in which each version ran its own benchmark: 7.0, 7.9 and 7.8 s, against 18.2, 16.2 and 16.2 for a6acd1e. The ratio of the medians to `--paused 0` is 0.89, whose third run lost 9% of its CPU time to steal.
After each round, the program took 3.52, 3.71 and 4.13 s, which scale to 4.1, 4.3 and 4.8.

The same series ran `bench upload --max-bytes 300MiB` and `bench read --records 20000 --max-bytes 200MiB`, with `--size 4KiB,256KiB --interface http --duration 2s --no-scenarios`. All were valid.

| | f9a6f465, per second | a6acd1e | f9a6f465, p99 in ms | a6acd1e |
| --- | --- | --- | --- | --- |
| Upload 4 KiB | 29,500, 30,200, 30,200 | 29,800, 32,400, 31,700 | **67, 79, 59** | 35, 34, 35 |
| Upload 256 KiB | 995, 996, 974 | 971, 983, 953 | 687, 747, 684 | 747, 729, 719 |
| Read 4 KiB | 190,000, 201,000, 181,000 | 178,000, 189,000, 192,000 | 16, 16, 17 | 19, 15, 16 |
| Read 256 KiB | 35,100, 34,300, 31,000 | 32,300, 32,500, 33,900 | 69, 72, 76 | 80, 72, 71 |

**The p99 of small uploads at the peak has about doubled, and the cause was not examined.**

## CPU time

A profile of a third of the records on 4 cores had no function above 6%. Of its 87 CPU-seconds, challenges took 12, comparisons and summaries 12, allocation 7, and signatures 5.

## Three earlier changes of the pruner

Each was turned off by itself in `bench reclaim --records 40000 --read-rate 150 --upload-rate 40 --baseline 2s --seed 1`, in 3 rounds on 4 overloaded cores. The host withheld up to 55% of them, so **these runs show no gain of any, and could not have shown one under a third.**

| Turned off | Seconds | CPU-s |
| --- | --- | --- |
| Nothing | 43.8, 12.3, 19.3 | 110, 38, 61 |
| At most 64 evaluations of a held query | 16.5, 14.6, 17.9 | 52, 42, 59 |
| Holes resume with 2 small audits left | 24.5, 12.9, 16.6 | 71, 41, 50 |
| A waiting challenge keeps its key span | 16.2, 17.5, 17.9 | 53, 55, 61 |

## The benchmark itself

- **With `--binary` it never ended.** That build's `devnet add --position` moves one ring point of each newcomer, so the paused nodes blocked other surplus than planned. The blocked keys now follow from the admitted nodes.
- **The size for 2 cores was void in 3 of 3 runs**, with a read p99 of 279 to 505 ms: 7 newcomers on 32 rings need 17 CPU-seconds. With 2 newcomers and 4 rings, 4 of 4 runs were valid, at 18 to 32 ms.
