# Idle cost: partial heartbeat rounds and slower timers

All timings come from a shared 32-core virtual machine with a load average of 30 to 400. The CPU time of one wake-up varied by a factor of two
between runs, and was higher when the machine was quieter. So every comparison below ran its variants at the same time, side by side.

An idle node at `hour` = 2m used 0.5-0.6% of a core; the target is 0.3%. `perf` put almost half of that in Go's scheduler and its `sysmon` thread,
and under 10% in request handlers. One incoming message wakes the poller, `sysmon` and one or two more threads: about 7 context switches. The thing to
count is therefore events: 7.2 heartbeats and 2.1 summaries received per second, as many sent, and about 3 timers.

50 empty nodes per variant, 60 s, two measurements. Each row adds one change.

| Change | CPU, % of a core | Gain | Context switches/s |
| --- | --- | --- | --- |
| Before | 0.588, 0.544 | | 106, 120 |
| A round of heartbeats goes to 10 members, not 18 | 0.452, 0.409 | 0.135 | 84, 92 |
| The prune scan backs off from 1 s while there is no surplus | 0.429, 0.389 | 0.02 | 76, 85 |
| Periodic comparison every 3 departure timeouts, not 1 | 0.373, 0.339 | 0.05 | 67, 76 |
| The maintenance loop sleeps 5 s, not 1 s, unless a write was missed | 0.351, 0.317 | 0.02 | 61, 69 |

**Partial rounds.** A lease needs 6 grants, and a signer must have reached 9 of its panel, so asking all 16 every time is redundant. Rounds now alternate between
the first 9 and the last 7 (the table has 9 and 9), plus one ring neighbour. The quorums, the lease and the renewal rate are unchanged, and each panel member still hears from the node about
4 times per departure timeout. A partial round that misses a reply for a quarter of the interval is followed at once by a full one, and rounds stay full while anyone is silent.
A longer interval would save as much, but would shorten the pause that a lease survives.

**3 departure timeouts was wrong.** Simulator seed 194 failed: a member lacked one record 30 scaled minutes after the last fault, and only the periodic comparison would have found it.
The period is now 2 timeouts, at most 25 minutes with jitter. A copy whose repair hint is lost stays missing twice as long as before.

Final code against the old, side by side: 0.29% against 0.53% empty; with 7,000 records per node, 0.58% against 0.98% and 0.64% against 1.09%.

Tried and not kept:

| Option | Result |
| --- | --- |
| `GOMAXPROCS=1` | 0.23% against 0.29%, 41 switches/s against 67. A node under load needs its cores, and switching at run time stops the world. |
| Returning spare memory after 15 s, not 5 s | 2-4% less CPU with data, for 1.7 MiB more. |
| No scrub (a control) | 12% less CPU and 2.3 MiB less with data: its 4 MiB buffers cause most idle collections. |

Table saves cost nothing while idle, because the table is clean. The next step is in the transport: answering a small control request on the reading goroutine would save two thread wake-ups per message.
