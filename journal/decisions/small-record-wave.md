# The small-record join wave with 32 rings

## Problem

`fenwick bench reclaim` should take twice its roofline of 1.3 s, with read and upload p99 under 50 ms. With 32 rings it took 7.8 to 8.0 s and 220 CPU-seconds, and upload p99 was 2 to 3.6 s (4fdf58f).

## Results

A dedicated machine with 32 cores, three runs per row. Only the two middle rows alternate with the last; edc7aa7 ran in an earlier series, with `--baseline 2s`.

| Build | Rings | Time, s | CPU, s | Read p99, ms | Upload p99, ms | Valid |
| --- | --- | --- | --- | --- | --- | --- |
| edc7aa7 | 1 | 3.6 to 3.7 | 76 to 77 | 7 | 34 to 72 | 3 |
| 64c61d1 | 1 | 3.4 to 4.1 | 76 to 85 | 22 to 25 | 69 to 85 | 3 |
| 64c61d1 | 32 | 5.2 to 5.5 | 128 to 133 | 51 to 78 | 393 to 494 | **0** |
| 82ba6f3, with each audit charged 8 MiB in the governor | 32 | 12.1 to 14.0 | 179 to 243 | 27 to 42 | 148 to 247 | 0 |

**Both ring counts miss the targets for time and uploads, and 32 rings miss that for reads.** In 4 of the 6 runs with 32 rings, a store also exceeded the benchmark's bound on allocated space, by at most 0.2%.
The first guess was the blocks at the ends of 32 ranges, and 5fe8157 allowed 64 KiB for each further ring. Parsing a store that was 205 kB over the bound showed otherwise. It had 881 kB of footer cache,
457 kB of partly used footer blocks, and only 221 kB of shared blocks and padding. So the bound now allows an existing footer cache, up to 80 bytes per record, and nothing per ring. Three runs on 8 cores kept it.
Some emulated `home` runs exceeded the earlier bound by up to 0.9 MB per store of 400 MB. The footer cache is too small to explain that, and two runs with the present bound did not reproduce it.

The charge for an audit's fixed cost protects reads, but the wave then has a tail of several seconds on mostly idle cores. It is not in the code; it was one call of `Governor.Pace` before each challenge.

## Changes

They landed together, and were not timed apart.

| Change | Evidence |
| --- | --- |
| The steps of a copy are at least 4 s apart | A newcomer takes 1 or 2 steps, not about 9. With one ring and no rate limit, a wave took 3.2 s, and 4.8 s with steps of 24 MB (one run each). |
| The pruner lists its cells once per view, not after every event | 2.8 of 72 CPU-seconds in the profile below |
| A write retries at once if unconfirmed members would complete its quorum | With 2 paused members in a group, each attempt had waited 1 s for those |

## Profile

48 nodes with 75,000 records and 32 rings on 8 cores, before the last two changes: 72 CPU-seconds.

| Part | CPU, s |
| --- | --- |
| Sockets and TLS | 12.6 |
| Go scheduler and stack growth | 8.8 |
| Answering challenges | 7.7 |
| Running audits: surveys, signatures and the log | 6.7 |
| Gossip and views | 4.5 |
| Audit scheduler | 3.7 |
| Storing the hand-off | 2.6 |
| Disk probes | 1.6 |

Hashing is only 3.1 of these. A cell has under 1 MB, so 3,800 audits replace 310, each with 7 queries, 6 challenges, 6 signatures and several fsyncs.
Pruning then keeps all cores busy for 2.3 s. Next would be one survey per peer for all small cells, and then one signature for several cells, which changes the log format.
[small-audits.md](small-audits.md) has what was built instead.

## A misleading setup

In several runs with `--baseline 2s`, the disk wrote only 400 MB/s for seconds, instead of 2 GB/s. None of 9 runs with the default of 10 s showed that.
The preload's rewrites just before may use up a burst allowance of the virtual disk. The times under Problem come from the short baseline.
