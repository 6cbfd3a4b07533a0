# Idle cost: skipped comparisons and rounds of 6

Timings are from a shared 32-core virtual machine, so variants ran side by side ([idle-heartbeats.md](idle-heartbeats.md)).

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

1,000 nodes with nothing else on the machine. The empty nodes are at 9a31258, from the run in [churn-read-latency.md](churn-read-latency.md) with `--idle 21s`. The others are at feff735 with the prompt return of buffers,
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
