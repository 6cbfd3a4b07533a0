# The kernel's readahead

## Problem

An emulated return read 11.5 bytes from the disks per byte freed, although the stores asked for 7.3. On capped VMs only the stores' counters had been recorded, so nobody saw the difference there.
The kernel reads up to two windows beyond the end of each sequential run. A window is 128 KiB by default and 8 MiB on those VMs, where a challenge of an 8 GB store is one or two runs of 9 to 19 MB.

## Options

Reads of one run on such a VM without its cap, as bytes read per byte needed, and requests.

| Run | Readahead | Off, reads of 1 MiB | Prefetch alone | **Off, with prefetch** |
| --- | --- | --- | --- | --- |
| 3 MiB | 3.8; 4.5 | 1.0; 3.1 | 1.0; 3.1 | 1.0; 3.6 |
| 9 MiB | 2.1; 6.9 | 1.0; 9.1 | 1.7; 13.9 | 1.0; 6.6 |
| 18 MiB | 1.3; 8.4 | 1.0; 19.3 | 1.35; 11.3 | 1.0; 12.5 |

My first version turned readahead off and read 4 MiB at a time. The kernel cuts such a read at the device's largest request and waits for each part, so the queue runs empty.
That was as fast on the VM (6.7 s below), but gave 2.5 MB per seek in one emulated run. A batch now keeps its next span requested.

## Result

One prover's share of a return on 80 machines: 45 challenges with 886 MB from a store of 8.3 GB, on a VM capped at 150 operations and 150 MB per second, beside 10 reads and 3 uploads a second.

| | Seconds, each run | MB from the disk | Client reads: p50; p90, ms |
| --- | --- | --- | --- |
| Kernel's readahead | 10.9, 11.0 | 1,625 to 1,652 | 6 to 10; 82 to 86 |
| The store's own | 6.2, 6.9, 6.4 | 851 to 866 | 1; 88 to 92 |

That store has two sorted runs. With one, the kernel's waste would be about half as large.
On an emulated disk with the default window, 450 MB in challenges of 70 MB beside uploads took 3.55 s and 43 seeks, against 3.74 s and 49.

Whole runs of `bench return --rings 1` shared a busy machine, and do not separate the two. The kernel's readahead gave 101 MB/s at 3.3 MB per seek in one run.
The store's gave 120 MB/s at 4.0 in the one run whose load generator was on time, and 96 to 103 MB/s at 2.4 to 2.7 in three others. All five were void by their read latency.

## The start from a cold disk

A returner on those VMs took 2 to 2.5 s to start. I suspected the executable, the footer cache and unsealed segments, but a trace showed only about 100 requests.
The cap counts each block of ext4's inode readahead before the kernel merges them: 33 operations for one request of 128 KiB, which is one seek on a real disk.

| Start of a node with 8.3 GB | Seconds | Requests | Blocks merged into them |
| --- | --- | --- | --- |
| Cold | 1.43, 2.26 | 80, 101 | 138, 236 |
| Cold, `inode_readahead_blks` = 0 | 0.63, 0.63 | 96, 93 | 0 |
| Warm | 0.14 | | |

The start is unchanged: a node must see every segment's inode before it votes, to notice a truncated file.

## One ring on an idle machine

The void runs above left a regression open. One emulated `bench return --rings 1` of 1c66dc2, alone on the machine, was valid: 127.5 MB/s, 4.77 MB per seek and 7.08 disk bytes per byte freed.
