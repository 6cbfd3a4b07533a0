# The CPU time of a membership event

## Problem

One join, eviction or return among 400 idle nodes took 23 to 29 CPU-seconds at a6acd1e. [Sampled comparisons](sampled-comparisons.md) halved its calls. This entry is about the rest.
All figures are from a shared 32-core VM with a load average of 70 to 1,800, so variants ran side by side, and no latency is reported.

## Profiles

`perf record -e cpu-clock -g`, in percent of the nodes' samples, by the root of each stack. The first two columns had heap sampling on, which took 7% and 3%.

| | Start of 400 | 3 events among 400 idle | Churn on 300, `--churn 0.1` |
| --- | --- | --- | --- |
| Collector: marking and sweeping | 14 | **33** | 12 |
| Go's scheduler and monitor thread | 21 | **30** | **26** |
| Handlers, with their replies | 9 | 12 | 18 |
| Connection readers and writers | 10 | 8 | 14 |
| Handshakes | 15 | Under 2 | 2 |
| Stack growth | 3 | 2 | 3 |
| Health probes; connection sweeper | 1; 0 | 4; 2 | 2; 0 |
| Within those: views; table saves | | 3; 3 | 2; 2 |

Wrong guesses: views, signatures and table saves are small in CPU time. And an event does not allocate much: a node allocated 9.5 MB in about 100 s with 3 events.
But its headroom was 2 MiB, and each collection marked 7 MB in 54,000 objects, and 650 stacks, with cold caches.

## Changes

| Change | Gain by itself |
| --- | --- |
| The least headroom is the bytes that a collection scans, up to 8 MiB | The table below |
| The neighbour set is cached per view, and an idle node sweeps every 15 s | The sweeper was 27% of those allocations and 2% of the CPU time. Not measured afterwards. |
| A socket without bytes in flight is checked every 1.25 s, not 0.25 s | These checks were 1.6% under churn, without their wake-ups. Not measured afterwards. |
| [The member log is overwritten in place](member-log.md#overwriting) | Commits of the filesystem's journal, not CPU time |
| The NAT code's member cache parses only changed addresses | A refresh among 40,000 members: 0.4 s and 99 MiB before, and 5.6 ms and 32 bytes in `BenchmarkMemberCacheRefresh`. The daemon adds a copy of 8 bytes per member. |

`bench events --nodes 200 --records 3000 --rounds 2 --idle 20s --settle 10s`, three builds at once, one run:

| | Headroom of 2 MiB | **Scanned bytes** | That and `GOMAXPROCS=1` |
| --- | --- | --- | --- |
| Join; return, CPU-s | 5.5; 5.7 | 2.9; 3.1 | 2.6; 2.5 |
| "Idle", % of a core | 0.345 | 0.317 | 0.244 |
| One round with its idle cost, CPU-s, calculated for 53 s | 48 | 37 | 29 |
| PSS before; after the events, MiB | 17.6; 17.9 | 17.9; 20.0 | 16.8; 18.7 |
| Start: s; CPU-s | 64; 246 | 64; 245 | 79; 223 |

That idle window still had the periodic check after the upload, so the first row is too low, and the evictions came out negative. The third row does not depend on it. The benchmark now rests for half a scaled hour first.

`bench upload` and `read` with 8 nodes on 3 cores, three alternating runs: 2,368, 2,281 and 2,252 uploads/s before all changes, and 2,355, 2,103 and 2,356 after; 11,326, 8,815 and 11,681 reads/s before, and 10,553, 9,893 and 10,260 after.

## Result

`GOMEMLIMIT=64MiB fenwick bench events --seed 1 --rounds 2 --idle 40s` at 3c1c251, one run on 21 shared cores. It includes the sampled comparisons. **The target of 6 CPU-seconds is missed, and only an eviction meets that of 6,000 calls.**

| 400 nodes | Join | Eviction | Return | Start, in 42 s |
| --- | --- | --- | --- | --- |
| CPU-seconds | 14.7 | 7.9 | 12.0 | 555 |
| Handshakes | 666 | 127 | 786 | 81,634 |
| Calls | 9,011 | 5,948 | 8,911 | 795,300 |
| Summaries; gossip | 3,121; 2,592 | 2,344; 1,259 | 3,012; 2,962 | 628,660; 0 |
| Challenges; probes | 1,932; 43 | 0; 1,139 | 1,930; 28 | 0; 37,991 |

An idle node took 0.21% of a core and 27.1 MiB. At 0.4 to 0.5 ms per call, a join's calls alone take 4 s, and its handshakes about 1 more.

## Not built

- **One Go processor for crowded nodes** saves a fifth, because no thread spins. A read would then wait behind background jobs, and for the processor's release from an fsync. That needs a measurement of read p99 on a quiet machine.
- **Pools of goroutines** could save the 3% of stack growth. [Growing a stack once](plain-runtime.md) had shown no gain.
- **Smaller connections.** Of a node with 306, the stacks take 4.5 MB and the live heap 7: 2.8 from TLS handshakes, of which 0.7 are parsed certificates that `crypto/tls` keeps. Another 6 MB are unused parts of spans.
  libp2p parks one goroutine per connection in `AcceptStream`, which could also be the reader.
- **A faster start.** 300 founders sent 1,580 requests for summaries each, three quarters of all calls: a cell without a history asks every nearby member, two rings at a time, and again while any is not up.
  Without any retry, 1,000 nodes would by estimate need 830,000 such calls (290 CPU-s), 285,000 handshakes (400) and 2 million checks of founders' signatures (200), or 28 s on 32 cores.
  A start in 25 s thus needs a voting rule by which founders ask only their groups.
