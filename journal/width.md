# Width: idle cost, and a table of 40,000 members

All timings come from a shared 32-core virtual machine with a load average of 30 to 400. The CPU time of one wake-up varied by a factor of two
between runs, and was higher when the machine was quieter. So every comparison below ran its variants at the same time, side by side.

## Idle cost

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

## 40,000 members

`go test ./internal/membership -run '^$' -bench Wide`: 40,000 members, a quarter of them joining, and 100,000 tombstones with 14 votes, which is 4 days of the real churn.
Signature checks are left out. The capacity model expects 10 member records per second. One run each, at a load average of about 50.

| Operation | Before | After | Change |
| --- | --- | --- | --- |
| One membership event | 13.9 ms, 14 MB allocated | 0.71 ms, 0.3 MB | Distant changes are batched; panels walk the existing ring |
| Building a view | 10 ms | 14 ms | None; it also skips the tombstones now |
| Answering a heartbeat | 0.6 µs | 0.8 µs | None |
| Answering a table exchange with 5 differing buckets | 54 ms | 2.5 ms | Entries are kept per bucket |
| Listing the members | 207 ms | 0.17 ms | Entries are kept sorted |
| Saving | 3.7 s, 182 MB | 0.42 s, 21 MB | Archive |
| Starting | 50 s | 0.43 s | Archive; loading was quadratic in the evictions |
| Memory of the tombstones | 200 MiB | 35 MiB | Archive |
| Memory of the live members | 30 MiB | 31 MiB | None |

**Batched views.** An incremental ring would still copy 3.5 MB per event, and a persistent tree would slow every lookup. A view that lags is already legal, since gossip lags.
Only changes near the node must not be skipped, because losing a range even briefly requires a new reconciliation. So those within 21 active members are published at once, and the
rest after 2 s. An entry node with a stale view gets a mismatch, and the exchange that follows publishes at once. Networks of up to 43 members never defer, so the simulator
hardly exercises this; a unit test and `bench churn` do.

**Tombstones.** 30 days are 0.7 to 1.3 million, or 1.5 to 2.7 GB of memory at the measured 2 KB each.

| Option | Verdict |
| --- | --- |
| Drop the votes after a day | About 650 bytes each by estimate, and every save still writes them all. |
| Keep only position and incarnation | Rejects a stale record, but cannot correct the node that sent it, which needs the signed one. |
| Keep a day, and discard an older saved table at a start | After a long outage of the whole network, nodes would take leases with partial tables. A wall clock would decide safety. |
| Immutable files of 4,096 tombstones, with a 12-byte slot each in memory | Chosen. 30 days are 9 to 16 MB of slots by calculation. A file is read only for a record whose position the table lacks. |

The 35 MiB that remain are the newest 5,792 tombstones and, by inference, the maps that the benchmark grew before its first save.

Not solved:

- A save still rewrites the whole table, 21 MB at least every 5 minutes.
- A newcomer has no old tombstones. A node that returns with a very old table can give it dead members, until an exchange with an older node corrects them.
- The authority counts the latest 1,000 certificates as live members when it balances positions, even if a gateway's table lacks them.

## 50, 200 and 1,000 nodes

![CPU, memory and traffic per idle node](../docs/width.svg)

Commit ecb288b, one run each, on a busy machine. The smaller runs are `fenwick bench churn --nodes N --records N000 --read-rate 2N --upload-rate N/2 --duration 4m`, side by side.

| | 50 | 200 | 1,000 |
| --- | --- | --- | --- |
| Start, s | 0.7 | 2.8 | 23 |
| Idle and empty: % of a core / PSS MiB / bytes sent per second | 0.46 / 9.1 / 1,033 | 0.45 / 10.7 / 1,049 | 0.39 / 11.3 / 1,168 |
| Idle after the upload | 0.47 / 17.5 / 1,137 | 0.79 / 26.7 / 1,151 | not reached |
| Under churn: % of a core per node | 2.0 | 2.4 | not reached |
| Read p99, ms | 13.9 | 17.2 | not reached |
| Final reclaim, scaled minutes | 0.03 | 11.3 | not reached |
| Valid | yes | yes | **no** |

The CPU target is missed at every size. At 200 nodes every node connects to every other during the upload, which probably explains the memory: a heap profile of another run showed about 45 KB per connection,
and a 200-node network had 20.2 MiB about three minutes after its upload, when idle connections have closed. The 11 minutes are the eviction of the last node killed.
A 300-node run at 6a2d761 was valid too: read p99 20 ms, 11.7 scaled minutes, 17.9 MiB after the upload. 0.2% of the uploads failed at 200 and 300 nodes; the one error that was printed had 4 receipts and silent members.

**The full-size run collapsed during its upload.** 2,048 closed-loop clients started on 1,000 nodes, while other jobs used the machine and a 200-node network idled on it.
The load average rose from 250 to 8,200 in three and a half minutes, the disk hardly grew, leases lapsed, and after about five minutes a write failed with "has no lease".
The logs were not kept and no profile was taken, so the cause is not established, and the run was not repeated.

- 300 nodes confined to 8 cores, a similar density, kept their leases for the 40 s observed under the same 2,048 clients (301 acquisitions). TLS handshakes took 7-17% of the CPU.
- 300 nodes confined to 4 cores took over a minute to start, with the old heartbeats as well as with partial rounds.
- A guess that fits: above the limit of 256 connections, CPU starvation feeds itself. A forwarding member looks stalled, the entry node dials all 7 members instead,
  those connections displace others, and the handshakes slow everything further. To test it, repeat with `--keep`, a system-wide profile and fewer upload clients. If it holds, bound the concurrent dials of data requests.
