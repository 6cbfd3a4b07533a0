# Read latency under churn

## Bursts in the run queue

With the [collapse](overload-collapse.md) gone, read p99 was still far over 100 ms. The run queue, sampled every 40 ms, showed about 50 threads, with bursts of 500 to 2,600 about once a second.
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
