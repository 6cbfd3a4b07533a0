# Idle cost: connections and the scrub

Timings are from a shared 32-core virtual machine, so variants ran side by side ([idle-heartbeats.md](idle-heartbeats.md)). [churn-runs.md](churn-runs.md) has the figures before these changes.

## Fewer connections and a slower scrub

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

## Idle nodes with a scrub in parts

The scrub now reads a record above 1 MiB in parts. `fenwick bench churn --duration 1s` at 81b6194, with 1,000 records per node and so 7,000 copies, once each, on the shared machine without other work.
The two smaller networks ran side by side with `--idle 60s`, and 1,000 nodes with `--idle 80s`.

| % of a core / PSS MiB / largest / bytes sent per second | 50 | 200 | 1,000 |
| --- | --- | --- | --- |
| Empty | 0.179 / 8.8 / 9.2 / 714 | 0.190 / 10.1 / 11.2 / 722 | 0.188 / 11.0 / 13.0 / 690 |
| With records | 0.169 / 15.3 / 16.7 / 658 | 0.229 / 17.1 / **20.3** / 701 | 0.209 / 16.1 / 19.5 / 642 |

![CPU, memory and traffic per idle node](width.svg)

The largest node is now 1.4 to 3.4 MiB above the mean, against 4.4 to 5.5. The means at 200 and 1,000 nodes are about 1 MiB higher than before, for a reason that I did not look for, so one of 200 nodes is still over 20 MiB.
The run of 200 is void by read p99 in its one second of load, 291 ms, which came after the idle windows and when other tests had begun.

## The floor of a connection

Since a node keeps its connections to all neighbours, it has about 420 among 1,000 nodes. 30 transports in one process, each pair with one connection and one small call, had this per end at 72fe28f8, after collections, in one run:

| Part | kB |
| --- | --- |
| `crypto/tls`: two AES-GCM states, the session, its input buffer, and the peer's parsed certificate | 6.7 |
| The rest of the heap: this package's state 2.2, and libp2p's swarm, peerstore and addresses, and the socket | 5.2 |
| Two stacks: the reader's, and that of the task in which libp2p's swarm accepts streams | 6.7 |
| In all | 18.6 |

So 420 connections take at least 7.4 MiB. With the 15 MiB of a node on one ring and the collector's least headroom of 2, the floor is **24.4 MiB, above the target of 24**.
The measured 36 MiB add input buffers that have grown to a full TLS record, and the larger headroom that makes an event cheap.

| Not built | Why |
| --- | --- |
| One goroutine per connection | The swarm starts the second, and closes the connection when it returns. Reading in it would tie each connection to `AcceptStream`, for under 1 MiB. |
| Shrinking the input buffer | `crypto/tls` has no call for it. Smaller records would cost bulk transfers more system calls. |
| Closing the connections to neighbours | Under 5% churn each is needed again within minutes. Handshakes were the main cost of an event before. |
