# What 1,000 nodes under churn spend

## Problem

At ad09146 `bench churn` on 1,000 nodes was void: 27.8 of 32 cores, a read p99 of 189 ms, and 60% of the audits failed. Syncs seemed to take seconds, and each small upload seemed to write 180 kB.
Every figure here is from one run. Those of 1,000 nodes are from a dedicated VM with 32 cores, whose ext4 has no journal. The others are from 10 cores of a shared VM of the same kind.

## Who writes and syncs

`perf record -g` of `block_bio_queue` and `sys_enter_fdatasync`, on 300 nodes with 150,000 records and 150 uploads/s. Before is ad09146 with `--churn 0.1`, which has 0.6 times the events of the full run.
After is e1d0a06 with `--churn 0.08`, and includes the grouped challenges.

| Writer | Syncs/s before | Data, MB/s | Syncs/s after |
| --- | --- | --- | --- |
| Records: uploads, repairs and hand-off, with the zeros ahead | 1,052 | 17.1 | 1,129 |
| Rewrites | 15 | 11.8 | 30 |
| Member log and table | 235 | 5.5 | 196 |
| Disk probes of provers | 413 | 1.7 | 152 |
| Catalog | 219 | 0.9 | 170 |
| Prune log; tombstones | 189; 70 | 1.1 | 112; 57 |
| Checkpoints | 27 | 0.7 | 18 |
| Inode blocks, one per sync | | 9.5 | |
| **All** | **2,256** | **48.6** | **1,868** |

**Wrong guess: one writer amplifies.** The bytes per upload are the total divided by the uploads. A third are records, a quarter rewrites, and a fifth inodes. `store/ends`, the mirror and the logs of the nodes did not show.
Without a journal, ext4 writes the inode at every `fdatasync`, even over allocated blocks, for its modification time. A sync is thus 3 requests, and no system call avoids that.

**The disk is slow only while the processors are full.** 1,000 nodes with 300,000 records, at ad09146, in steps of 20 s:

| Seconds of churn | 25 | 45 | 65 | 85 | 105 | 125 | 145 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Idle cores | 7 | 5 | 4 | 2 | 0 | 0 | 0 |
| Write requests/s, in thousands | 15.6 | 19.3 | 19.4 | 17.9 | 12.9 | 13.7 | 12.2 |
| Device busy, % | 82 | 87 | 91 | 87 | 71 | 64 | 68 |
| Threads that wait for the disk | 0 | 5 | 1 | 3,066 | 2,102 | 1,686 | 1,891 |

The device does less, and is idle for longer, once thousands wait for it. That fits a convoy in the block layer's write throttle, which gives a slot to a waiting thread before that thread has a core. In a later run, 428 of the 562 waits in the 4 most frequent kernel functions were in `rq_qos_wait`.
The throttle was not switched off as a control, because that changes the machine. Over half of the syncs are those of uploads, so the remedy is mostly less CPU time.

## Changes

The profile is flat: the transport, the Go scheduler and its monitor thread take 40%, and no handler over 5%. So each change removes either calls or a cost of every call.

| Change | Gain by itself |
| --- | --- |
| Small socket transfers and the clock use raw system calls, which do not wake the monitor thread | 1.89 to 1.63 cores on 100 nodes under churn, side by side. Idle: 0.34 to 0.33% |
| Tasks and handlers reuse goroutines | Stack growth from 4.0 to 2.0% of the profile. **The total showed no gain** in that run: 1.86 and 1.89 cores |
| A crowded devnet has a timer slack of 4 ms, not 1 | 1,000 nodes with 300,000 records: 25.0 to 21.3 cores, read p99 from 194 to 91 ms, failed audits from 42 to 9%. The host withheld twice as much in the first run. |
| A view compares only the cells of the members that changed | Comparisons of groups were 1.9% of the profile. Not measured alone. |
| Follow-up probes have a bucket of their own, and neighbours that are down a backoff | 5.6 probes per node and second at `--churn 0.1` before. Not measured alone. A loss of 20% still shows in 4 to 9 rounds. |
| The periodic check's cycle follows the ring | At most 4 peers per ring, by a test. 2.2 calls per node and second remain among 1,000. |
| A difference is reported only to the members that differ | Comparisons of complete cells with the whole group took 0.71 to 1.11 calls per node and second, and now 0.12 |
| A completion flushes the catalog only for records of its own cell | Those flushes were 123 of 1,868 syncs. Not measured alone. |
| A lazy save of the member table yields to any other save | Those were 83 of 1,868. Not measured alone. |
| Background requests wait for twice the write latency before a ping | Those pings rose from 0.37 to 0.91 per node and second in the convoy |
| A hedge follows the mean plus 2 deviations, not 4 | 40% of the reads had a hedge delay over 20 ms, and 0.4% needed two hedges and over 90 ms |
| Any reply lowers a round trip that has had no sample for 10 s, and a handshake counts as 30 ms, not 10 | **20% of the reads dialed a holder although another was connected**, because its estimate was from the overload of the start; now 2.4%. On 300 nodes with 8 rings and 77 further connections: 1.72 to 1.28 handshakes per node and second, and 3.86 to 3.54 cores. |
| The scrub of a store under 72 MiB has smaller batches | It read 4 MiB per node every 40 s, 2.3 times its stated rate, by calculation |

[plain-runtime.md](plain-runtime.md) had removed the raw calls, because they gain nothing at peak load, where no process sleeps. The two faults that it names came from raw reads of files, which stay out.
A non-blocking socket never waits, and a transfer of over 16 KiB still makes an ordinary call, so that the monitor thread can preempt and poll.

## Results

1,000 nodes with 1 million records. The first two runs had extra counters, and were stopped before their final verification.

| Build; seconds of churn | Cores | Read p99; with missing keys, ms | Failed audits | Start, s | CPU-s that the host withheld |
| --- | --- | --- | --- | --- | --- |
| With the first six changes; 200 | 25.5 | 86; 122 | 35% | 51 | 101 |
| All but that of the round trips; 175 | 21.7 | 49; 74 | 15% | 54 | 38 |
| d5e91e9, with all; 360 | **Collapsed** | | | | **8,896** |
| 7316e22, with more memory; 210, valid | 18.7 | 30; 47 | 11% | 43 | |
| The same, valid | 19.5 | 28; 49 | 12% | 43 | |
| The same, valid | 18.1 | 19; 46 | 7% | 41 | |

In the first run the convoy lasted from the second minute on. In the second, at most 35 threads waited for the disk in a sample. The faster start is that of the founders' clean first start.

**The third run collapsed, and was killed without a report.** Its host withheld 10 cores on average, its upload took over twice as long, and the disk needed 4 ms per write from the first sample on, against 0.2.
After 140 s, at most 30 nodes reported within a second that they vote. The disk then did 1,000 writes a second, and user time was 22 cores, with 5 of system time. No repeat separates the host from the commits in between.

That user time suggests the collector. Under the devnet's limit of 64 MiB, a healthy node collected every 8.5 s, after 11 MB, so an overload that adds 10 MB of live heap leaves it no headroom.
Crowded nodes now share two thirds of the memory, not half. **That was not measured by itself.**
In the three valid runs the sampled surplus was still rising at the end, at about 5,000 records. `bench reclaim` ran between them, and took 6.6, 14.7 and 7.1 s, with an upload p99 of 90, 536 and 69 ms. The slow run's hand-off took 8.6 s, for an unknown reason.

`GOMEMLIMIT=64MiB fenwick bench events --seed 1 --rounds 2 --idle 40s` at d5e91e9, on 10 busy cores. **The targets of 6 CPU-seconds are missed, and only an eviction meets that of 6,000 calls.**

| 400 nodes | Join | Eviction | Return |
| --- | --- | --- | --- |
| CPU-seconds | 11.4 | 6.6 | 9.5 |
| Calls | 9,896 | 5,630 | 9,384 |
| Summaries; gossip | 3,264; 3,002 | 2,234; 1,266 | 3,121; 2,974 |
| Challenges; probes; pings | 1,680; 0; 711 | 0; 995; 0 | 1,670; 39; 857 |

An idle node took 0.13% of a core and 25.8 MiB. The idle cost of 1,000 nodes was not measured again.

In the second run a node made 26 calls a second: 6.2 summaries, 3.8 writes, 3.5 heartbeats, 3.2 gossip messages, 2.6 probes and 2.6 reads are the largest parts. Its 1.8 handshakes took about 4 cores in all, by estimate.
A start has 225,000 handshakes, and each process verifies 3,000 signatures of the founders.

## `--churn 0.3`

**The unconverged nodes wait for the authority.** 200 nodes at `--churn 0.4` left 25 with a possible-loss alarm, in 5 places. In each, at least 5 of the nearest members had been killed within a minute: 2 or 3 destroyed, and the others restarted.
A restart cannot be told from a restored snapshot, so only 2 members could vouch for the cell. That is the known issue of a member destroyed while 4 others restart, and beyond P2.
At `--churn 0.3`, 6% of the nodes are down and not yet evicted, which by estimate gives one such place per run of 600 nodes. The share is per scaled hour, so `hour` = 1h would not change it; that was not run.
The benchmark waited for its timeout, and now ends with the alarm's text.

**The evicted member had most likely been paused for too long.** The benchmark waited until a stopped process was reported as such, which takes seconds behind a slow sync, and only then began the pause of up to 8 scaled minutes.
One pause took 11.4, against a departure timeout of 10. A pause is now timed from its signal. On 250 nodes at `--churn 0.3` the longest then took 7.8, and no process that had held a lease was evicted. The surplus was gone 8.3 scaled minutes after the faults, and the nodes then used 1.9 cores. That run also ended with a possible-loss alarm.

## What failed, and what was not built

- **1,000 nodes on 10 cores with `hour` = 400s**, to get a profile, collapsed and did not recover in 5 minutes of load: 56 nodes voted. The monitor thread took 11%, the collector 17%, handshakes 25%, and checks of stalled sockets 5%. It had the slack of 1 ms.
- **Stopped timers** still wake a process when they would have expired. Timers cause 12 of a node's 56 wake-ups a second. Removing them needs knowledge of the runtime's heap.
- **A further partial round of heartbeats** in place of the full one would save about 0.9 calls per node and second, and delay the lease of a node that is cut off.
- **Saving only nearby evictions before a summary** would save about 4% of the syncs, and changes a safety rule.
- **Direct writes** bypass the throttle, but the inode and the flush do not.
