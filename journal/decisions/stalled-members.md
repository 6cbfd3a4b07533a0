# A join does not wait for stalled members

The workload is `fenwick bench reclaim`. [background-rate.md](background-rate.md) describes the machine and the spread between runs.

A trace of each piece, fetch, audit and state change, on the shared machine, showed a wave of 3.4 s whose last 0.8 s used 9 cores. With `--paused 0` it was no faster, so I had ruled the paused nodes out.
That was wrong: at the first contact a member counts as stalled only after 500 ms, and five steps of a join waited that long for one.

| Wait | Change |
| --- | --- |
| A fetch went to a member that had never answered | Only members that answered the summary request get a batch first |
| 12 fetches exceeded a source's queue of 8, and the refused ones fell back to the paused member | A queue of 12; members that answered are the first fallbacks |
| The activation waited for a paused affected member before it surveyed the network, once for the pings and once for the confirmation | It surveys after 50 ms, or at once if that member has stalled |
| A reconciliation whose group had changed waited for the paused member, and then asked 14 more | It ends, and is retried in the new view. It also skips the 14 if 3 members disagree. |
| The members asked for a piece's size did not know the newcomer yet | It asks them again. This was also a fault: without a size, the whole cell became one step. |

The first, third and fourth change together, in 7 alternating pairs: 3.36 s (2.91 to 4.28) against 3.79 s (3.48 to 4.47), faster in every pair, at read p99 of 6.2 and 6.2 ms. They were not separated.
Four pairs for the second were lost in the host's contention (3.3 to 6.1 s on both sides), but fetches above 300 ms went from 6 and 4 per wave to none in four waves.
Series 8 in [baseline.md](baseline.md) has all of them on the dedicated machine.
