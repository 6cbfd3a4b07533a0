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

These are the first measurements; the last section has the current ones. Commit ecb288b, one run each, on a busy machine. The smaller runs are `fenwick bench churn --nodes N --records N000 --read-rate 2N --upload-rate N/2 --duration 4m`, side by side.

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

## The collapse at 1,000 nodes

The first full-size run collapsed during its upload: 2,048 closed-loop clients, a load average of 8,200, and lapsed leases.

**Wrong guess: a handshake storm above 256 connections.** The collapse repeated within seconds on an otherwise quiet machine, with under 100 connections per node,
and handshakes were 7% of the CPU time. But 300,000 TCP segments a second carried about 150 uploads, by the disk's writes. The cycle was:

1. The disk does about 9,000 fsyncs a second on separate files (5,700, 9,750 and 8,800 with 8, 64 and 500 writers). In random key order each replica costs one, so the limit is 1,300 uploads/s, and a write of one of 2,048 clients waits for seconds.
2. A waiting write pinged each pending member every 50 ms, to tell a slow one from a stalled one. The pings were answered, so they never stopped, and took all 32 cores.
3. With no core free, each fsync took longer still, and heartbeats were late.

Closed-loop uploads through random entry nodes, one run each. The first two rates are estimates from the disk's writes, on the shared machine.

| Build | Machine | Uploads/s | TCP segments/s | Runnable threads |
| --- | --- | --- | --- | --- |
| d79dadd | Shared | about 150 | 300,000 | 2,500 |
| Pings back off | Shared | 300 to 500 | 50,000 | 600 |
| Also a longer wait for a slow forwarder, and fewer wake-ups per message (d443845) | Dedicated | 1,493 | | |
| The same with a timer slack of 1 ms | Dedicated | 2,608 | | |
| With the slack (b4ab024) | Shared | 1,721 | | |

- **Pings.** The silence before a ping is now twice the usual latency of writes, and doubles with each answered ping, up to 4 s. When writes are fast, a paused member is noticed as early as before.
- **Forwarders.** After 5 s an entry node gave up on a forwarder that was only slow, and wrote to all 7 members itself. It now waits 4 times the usual latency, up to 8 s. Not measured alone.
- **Timer slack.** Go's `sysmon` thread sleeps 20 µs at a time while any other thread of its process is busy, and one that waits for a core counts as busy. On a saturated machine that was 14% of the CPU time; with the slack it is 3%.
  Only a crowded devnet sets the slack: a lone node does not have the problem, and a program linked with cgo cannot set it for a running thread without privileges.
  The row without slack also had ten times the contention from the host, so the pair overstates the gain.

**The benchmark's upload** would take 13 minutes at the disk's limit. It now sends 98% of the records in key order, to members of their groups, where they share fsyncs.
The last 20,000 still come from 2,048 clients through random nodes, so every run tests the overload.

## Read latency under churn

With the collapse gone, read p99 was still far over 100 ms. The run queue, sampled every 40 ms, showed about 50 threads, with bursts of 500 to 2,600 about once a second.
Runs of 25 to 70 s on 1,000 nodes and a dedicated machine, one each, unless stated:

| Build | Read p99, ms | Generator's delay p99, ms | Node cores |
| --- | --- | --- | --- |
| d443845 | 1,232 | 643 | 23.6 |
| With the timer slack | 232 | 126 | 17.5 |
| The same with the checker, and 300,000 records | 315 | 170 | 18.9 |
| aea7a71 with the checker: the four changes below, and other work on the transport and the generator | 103 | 37 | 17.1 |
| The same with the generator at a higher priority | 37 | 1.0 | 15.8 |
| The same at full size, for 10 minutes (29630c2) | 38 | 1.3 | 17.5 |

The four were measured only together. Their sizes are shares of the whole machine in profiles of the shared one, of which the nodes used 68 to 69%.

- **Gossip.** Every node verified an eviction's votes and rebuilt its view within the same few milliseconds (3%). A record from outside the neighborhood is now relayed after up to 0.4 ms per member, and at most 500 ms.
- **Hedges.** By the code, a read that waits 100 ms asks 6 members, most of them unconnected, and the handshakes lengthen the stall. A hedge that needs a handshake now waits 30 ms.
- **The collector** (7%, in its workers alone) ran every 4 s, and now every 12 s. See [daemon-memory.md](daemon-memory.md).
- **The benchmark** asked all nodes for their status at once, every 4 s. It now spreads those requests.

**The generator's priority.** Each node is a session of its own, so Linux gives the generator, which needs 0.8 cores, the share of one node during a burst. Its delay counts as latency.
The valid runs start it in a scheduling group with nice -15, which stands in for clients on other machines. The run of 103 ms also had ten times the contention from the host, so the need for this is not established; no full-size run was made without it.

```sh
setsid -w bash -c "echo -15 > /proc/self/autogroup; fenwick bench churn --idle 0 --check 'fenwick-check follow --dir evidence --judge=false'"
fenwick-check verify --history evidence/history.jsonl --network evidence/network.json --disks evidence/disks --clock-skew 2ms
```

The full-size run took 12.4 minutes, and was valid. It had 251 departures and 3,403 pauses. No read of 1.2 million failed, the hourly peaks of surplus were 6,146, 9,964, 8,135, 11,349 and 7,345 records,
and the last was gone 11.0 scaled minutes after the last fault, of which the eviction of the last node killed takes 10. The checker, in 96 s, found that P1 to P7 held, over 2,038,476 deletions and 1,499 returns.

Not solved:

- Handshakes take 10% of the machine in the first minute, and each node saves its whole table every 10 s (2%).
- Some nodes logged "possible data loss" for ranges in which 3 to 5 nearby members were evicted or silent together. Nothing was lost. Nine of the checker's reads got a 503, at most one of them for a saved record; the cause may be the same.

## Idle cost again

Commit 9e0cee0 on the shared machine, one run each: `fenwick bench churn --nodes N --records N000 --duration 1s --idle 72s`, with `--idle 24s` at 1,000 nodes.
The two larger runs were interrupted after their idle measurements. Only the 1,000 nodes have the timer slack.

| % of a core / PSS MiB / bytes sent per second | 50 | 200 | 1,000 |
| --- | --- | --- | --- |
| Empty | 0.36 / 8.3 / 1,130 | 0.38 / 9.8 / 1,135 | 0.37 / 10.9 / 1,069 |
| With 7,000 records per node | 0.41 / 15.8 / 1,107 | 0.46 / 17.1 / 1,125 | 0.46 / 16.6 / 1,108 |
| The largest node with data, MiB | 19.2 | 23.0 | 21.7 |

The mean meets the memory target; the largest nodes do not. **The CPU target of 0.3% is still missed.** The changes, measured only together:

- After 10 to 15 s without a read or a write, a node keeps 48 connections. A shorter timeout for every connection was rejected: under churn a node uses one of its 256 only once a minute or so.
- The scrub read a store of 31 MB once in 80 s. That was 31% of the idle CPU time, and collections, mostly of its buffers, another 27%. A pass now takes 6 scaled hours, or 20 scaled minutes per batch if that is less.
  A store above 17 GB still scrubs continuously at `hour` = 1h, so a full node idles at more than these figures.
- The connection sweeper and the collector's tuner wake less often when they have nothing to do.

The upload changed too: most of it now opens no connections, so the old 26.7 MiB at 200 nodes had a harder test. With `--idle 30s`, whose window starts 10 s after the upload, a98e89d had 17.0 MiB but 0.70% at 200 nodes, probably from closing connections and returning memory.
What remains is the empty node's cost: heartbeats, at a time scale that sends them 4 times as often as `hour` = 1h does.

## Uploads that fail under churn

0.1 to 0.2% of the uploads get a 503. In a 70 s run on 1,000 nodes the checker sent 18,591 writes, and 17 failed. I matched the members that each error names with the fault timeline:

| Members that gave no receipt | Writes |
| --- | --- |
| 3 or 4 paused or killed | 15 |
| 2 paused or killed, and 1 resumed during the write and still catching up | 1 |
| 3 paused or killed for some or all of the write, and the entry node too | 1 |

So all had at least 3 of 7 down, and the write quorum requires the refusal. With 6% of the nodes down, 0.6% of the groups have 3 down at a time; the 5 s of retries outlast most of those.

In the full-size run 452 of the benchmark's 301,141 uploads failed, and 43 of the checker's 31,205. Its 42 replies with status 503 each named at least 3 members that were silent or catching up,
and by its timeline no write failed with at most 2 of the group down.

## Read latency at normal priority

`fenwick bench churn --records 100000 --duration 70s` on 1,000 nodes, with nothing else on the machine, no checker, and the generator at normal priority.
One run each; `perf record` ran for 25 s of both.

| | 514a596 | 9a31258 |
| --- | --- | --- |
| Read p99, ms | 140 (void) | 37 |
| Generator's delay p99, ms | 46 | 2.6 |
| Upload p99, ms | 636 | 375 |
| Node cores | 17.2 | 15.1 |
| Profile samples taken with over 120 runnable threads | 26% | 1.3% |
| Samples in the collector / in checks of eviction votes / sending gossip | 4,576 / 1,507 / 751 | 2,183 / 1,148 / 452 |
| Overload uploads/s | 2,545 | 2,116 |

**The bursts, not the mean, made the tail.** In profile slices of 200 ms, each burst of 200 to 750 runnable threads was a membership event. With a relay delay of at most 400 ms and 6 targets,
a record reaches most of 1,000 nodes within about 300 ms, and costs 6,000 calls and, for an eviction, up to 16,000 signature checks. The delay is now 2 ms per member, and at most 2 s.
A distant view therefore lags longer; changes in the neighborhood still travel at once. By the last rows, the other changes account for the lower mean:
the collector runs every 30 s ([daemon-memory.md](daemon-memory.md)), and a check of votes stops at the quorum of 11. Their effects on the p99 were not measured apart.

The 37 ms that remain are probably a read that meets a paused member and waits 30 ms before a hedge that needs a handshake; 220 nodes without departures show 35 ms too.

Handshakes are now the largest item, at 17% of the samples. Not changed:

| Option | Verdict |
| --- | --- |
| X25519 without ML-KEM (`GODEBUG=tlsmlkem=0`) | 2.1 to 2.2 ms of CPU per handshake, against 2.6 to 2.9, in 2 runs. That is 3% of the nodes' CPU time, for a weaker key exchange. |
| Session resumption | go-libp2p disables tickets, and learns the peer's key only from a full certificate check. It needs a security transport of our own, and still pays for the key exchange. Not built. |
| Appending to the saved table | Saves are 2%. Not built here. |

## Fewer idle events

A wake-up of an idle node costs about 150 µs, spread evenly over the kernel, TLS, CBOR and the scheduler, probably because every cache is cold. So only fewer events and less code per event help.
Each row ran its two builds side by side, once, with 7,000 records per node. The absolute figures move with the machine's load.

| Change | Nodes | Before, % of a core | After | Switches/s |
| --- | --- | --- | --- | --- |
| A peer's timer stops with its last call; one wake-up per partial round; byte arrays without reflection | 60 | 0.313 | 0.309 | 20.7, 18.7 |
| Those, and the next three paragraphs, against 514a596 | 60 | 0.293 | 0.207 | 20.0, 13.7 |
| The same by `bench churn --idle 72s`: empty / with data | 100 | 0.336 / 0.391 | 0.250 / 0.278 | |
| Then rounds of 6, and prompt return of buffers: empty / with data | 80 | 0.247 / 0.243 | 0.227 / 0.256 | |
| The same in a later window, with data | 50 | 0.217 | 0.202 | 13.1, 11.9 |

A wrong guess: I expected the stale timers of the first row to be the main cost. They were a tenth of the switches, and no measurable CPU time.

**The periodic comparison** was a quarter of the profile: 42 summaries every 40 s, each with a goroutine and an index scan. A node now first asks its 12 neighbors for their store versions, which they answer inline.
It skips the comparison only if the last one covered every member and no version, view or range has changed since, so it finds the same records at the same time. A range that receives writes gains nothing, and pays 12 small calls.
Comparing with adjacent members only was rejected: a missing record would need several periods to cross a group.

**Jitter.** Rounds were 0.75 to 1.25 intervals apart. The longest delay decides the pause that a lease is sure to survive, so quiet rounds are now 1.19 to 1.25 apart: 18% fewer, with the same worst case.
The mean remaining lease falls from 8.75 to 8.5 s of 10.

**Decoding** a heartbeat was 6% of the profile. The receiver compares it with the encoding of the known record instead.

**Rounds of 6.** A quiet round goes to one lease quorum, in rotation. Two consecutive ones reach 12 of the 16, and count as reaching the panel from the start of the first.
That is 22% fewer heartbeats, but only about 10% less of their CPU time. A panel member now hears from the node at least every 3 rounds, not 2, which is under half of the departure timeout. 1,600 simulator seeds passed.

Not built: one processor while idle (about 10% by the profile, but a scrub would then delay reads), and a common grid for the slow timers (about 10% by estimate).

1,000 nodes with nothing else on the machine. The empty nodes are at 9a31258, from the run above with `--idle 21s`. The others are at feff735 with the prompt return of buffers,
hold 1 million records, and were read from `/proc` while the generator was stopped.

| | % of a core | Mean PSS, MiB | Largest |
| --- | --- | --- | --- |
| Empty | 0.242 | 10.7 | 13.0 |
| 20 to 40 s after the upload | 0.314 | 15.0 | 21.9 |
| 40 to 80 s | 0.204 | 14.9 | 20.4 |
| 80 to 100 s | 0.192 | 14.9 | 20.1 |

The first 40 s still contain the comparison that follows the last write, and the return of memory. So the default `--idle 30s` measures mostly that transition; use 60 s or more.
**The largest of 1,000 nodes is still just over 20 MiB.** The likely cause is the 4 MiB buffer in which the scrub reads a large record; a streaming scrub would remove it.

Smaller networks ran side by side on the shared machine at da6829e, once, with `--idle 60s`, and **missed the CPU target**:

| % of a core / PSS MiB / largest / bytes sent per second | 50 | 200 |
| --- | --- | --- |
| Empty | 0.317 / 9.1 / 10.9 / 707 | 0.333 / 10.0 / 11.0 / 725 |
| With 7,000 records per node | 0.323 / 15.1 / 20.2 / 664 | 0.395 / 16.2 / 20.6 / 650 |

The machine's state moves these figures by half, so only ratios carry over. Three networks of 50 empty nodes, side by side, in two consecutive windows:

| Build | 30 s | The next 40 s |
| --- | --- | --- |
| 514a596 | 0.384 | 0.244 |
| feff735 with the prompt return of buffers | 0.272 | 0.147 |
| da6829e | 0.324 | 0.161 |

The last row is 10 to 19% above the second, probably because a devnet of up to 8 nodes per core now gives each node 5 Go processors, not 3. That does not apply to 1,000 nodes on 32 cores.

## The full run at normal priority

`fenwick bench churn --idle 0` with the checker at 61fb993, once, on the dedicated machine, whose host withheld the cores for 1,635 s in all. The run was valid.

| Figure | Result |
| --- | --- |
| Start of 1,000 nodes | 17.6 s |
| Faults | 251 departures and 3,404 pauses |
| Reads | p50 1.1 ms, p99 35.9 ms, at most 550 ms; none failed |
| Uploads | p50 4.2 ms, p99 223 ms; 259 of 301,089 failed with 503. None of the checker's 26 failed writes had 2 or fewer of its group down. |
| Peak surplus in each scaled hour | 3,746, 3,912, 8,343, 3,596 and 7,807 records |
| From the last fault until no surplus | 12.1 scaled minutes |
| Cost | 14.6 cores, 13.1 GB moved, 1.9 million deletions |
| P1 to P7 | Held |

## Idle nodes with a scrub in parts

The scrub now reads a record above 1 MiB in parts. `fenwick bench churn --duration 1s` at 81b6194, with 1,000 records per node and so 7,000 copies, once each, on the shared machine without other work.
The two smaller networks ran side by side with `--idle 60s`, and 1,000 nodes with `--idle 80s`.

| % of a core / PSS MiB / largest / bytes sent per second | 50 | 200 | 1,000 |
| --- | --- | --- | --- |
| Empty | 0.179 / 8.8 / 9.2 / 714 | 0.190 / 10.1 / 11.2 / 722 | 0.188 / 11.0 / 13.0 / 690 |
| With records | 0.169 / 15.3 / 16.7 / 658 | 0.229 / 17.1 / **20.3** / 701 | 0.209 / 16.1 / 19.5 / 642 |

![CPU, memory and traffic per idle node](../docs/width.svg)

The largest node is now 1.4 to 3.4 MiB above the mean, against 4.4 to 5.5. The means at 200 and 1,000 nodes are about 1 MiB higher than before, for a reason that I did not look for, so one of 200 nodes is still over 20 MiB.
The run of 200 is void by read p99 in its one second of load, 291 ms, which came after the idle windows and when other tests had begun.

## A void full run

The same full run at 81b6194 was **void**, with a read p99 of 3,539 ms, of which 972 ms passed in the generator. The nodes used 18.2 cores, not 14.6, and 550 uploads failed. P1 to P7 held, over 2,020,945 deletions.
The host withheld the cores for 3,214 s, twice as long as before. The overload phase, which precedes every fault, ran at 1,137 uploads/s, against 2,131 before and 1,986 for this commit on the shared machine.

To look for a regression I ran 61fb993 and 0fc8f9d side by side, once, on 20 busy cores: `churn --nodes 300 --records 100000 --read-rate 600 --upload-rate 150 --idle 0 --duration 120s --seed 11`.

| | Node CPU, s | Read p99, ms | Upload p99, ms | Failed uploads |
| --- | --- | --- | --- | --- |
| 61fb993 | 402 | 35.3 | 410 | 34 |
| 0fc8f9d | 409 | 35.9 | 382 | 48 |

That points to the host. It also shows that 1,000 processes on 32 cores have little margin: the read bound does not survive a loss of about an eighth of the machine.

A shorter run on 1,000 nodes at 0735c22, `churn --idle 0 --records 200000 --duration 120s` on the otherwise idle shared machine, was valid: read p99 35.3 ms, upload p99 325 ms, 51 failed uploads, 13.1 cores,
and no surplus 11.1 scaled minutes after the last fault. The full run was not repeated.
