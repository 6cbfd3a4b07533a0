# What a node among 40,000 needs above its base

## Problem

With the [mapped base](member-base.md), the eviction and return of a tenth took 5.9 to 6.5 CPU-s against a budget of 6, and a newcomer had 91 MiB against 60.
With NAT traversal, which is the default, even a founder had 85 to 96 MiB.

All figures are of `fenwick bench members --duration 1m`, with up to 13 runs at a time on 3 cores of a host whose load average was 70 to 1,000.
Equal runs differ by 0.3 CPU-s, and by about 10 MiB, because the peak under churn is what the start has left in the heap.

## Where it goes

| Of the event, CPU-s in a profile of 6.0 | |
| --- | --- |
| Signatures of evictions; of records | 2.4; 1.35 |
| Merging, apart from those | 0.5 |
| System calls; saves; checkpoints; offers; views; handshakes; the collector | 0.13 to 0.22 each |

A newcomer's base is 50 MB: 29 for the members, and 21 for 9,000 evictions. The benchmark signs those with 16 votes, where a real one has 11, which would be 4.5 MB less.
Its live heap is 8 MiB. The rest is the collector's headroom, partly used spans, stacks and metadata. Anonymous memory falls to 24 to 29 MiB within a minute of the start.
Its disk is the base, as much again in `reserve.state` so that a full filesystem can still be compacted, and 4 MB.

## What each change gained

Seed 1, one run each, in the order in which they were built.

| Change | Gain by itself |
| --- | --- |
| Batches are partitioned in place, log entries are encoded once with `codec`, signed messages have one buffer, and the overlay's buckets hold their versions | The event: 6.0 to 5.9 CPU-s for a founder, and 6.3 to 6.05 for a newcomer. That is within the noise. The profile had these at about 0.3 s together. |
| The transport and surveys walk copies of the present members, which are not interned | With NAT traversal: 83 to 80 MiB, also within the noise |
| The transport's cache has a hash of each member's addresses, and looks them up on demand | 80 to 71 MiB |
| The activations near a cell come from summaries. Among 10,000 real nodes they took 3.6% of a mass event. | 32 cells take 0.20 ms instead of 0.39, in `BenchmarkWideView` with warm caches |
| Twice the base counts against the heap that keeps its headroom in and after a burst | Seeds 1 and 2. With NAT traversal: 74 and 93 MiB to 49 and 53, for 0.2 to 0.3 CPU-s in the event and up to 0.18% under churn. A founder: 41 and 39 to 33 and 37. A newcomer: 99 and 92 to 89 and 88. |

| Before → after all of them | Founder, seeds 1 and 2 | With NAT traversal | Newcomer, seed 1 |
| --- | --- | --- | --- |
| Private memory, MiB | 46, 40 → 33, 37 | 96, 85 → 49, 53 | 87 → 89 |
| CPU under churn, % | 0.53, 0.36 → 0.53, 0.30 | 0.68, 0.48 → 0.74, 0.45 | 0.64 → 0.58 |
| The event, CPU-s | 6.0, 5.9 → 5.9, 5.6 | 6.35, 6.3 → 6.2, 5.95 | 5.9 → 6.1 |
| Its peak, MiB | 103, 98 → 87, 94 | 123, 117 → 99, 109 | 150 → 143 |

## What failed

**Counting the base against the largest headroom too,** down to 5 s of allocation. Against no change of the collector, the event's peak fell from 98 to 75 MiB for a founder, and from 153 to 126 for a newcomer.
But the event took 0.35 to 0.95 CPU-s more, and churn 0.08 to 0.2% more, which broke two budgets for a peak that has none.

## Not changed

- **A newcomer cannot reach 60 MiB or 15 MB with this format.** The base alone is 48 MiB, and it must be in memory so that a hung disk stops no heartbeat.
- **A gateway keeps no decoded records.** After 5,600 reads of random keys, a heap profile had no sample in `DecodeMember`. They are weakly interned.
  Every dial failed, as the benchmark's distant members have no transport. 12 s later, libp2p's address book and dial backoff still had 28 MiB, and the node 130. Both have expiry times, which were not awaited.
- **Notaries, registrars and a survey's root still decode every present record,** and a notary keeps them. Its log compares whole records, and an admission needs every certificate. They are a few nodes.
- **The first `ListAffected`** hashes 16 panel points for each member, which the rule for panels requires.

## The benchmark

- `private_mib` left out a newcomer's base when the process could lock and map it. It now counts it.
- One run never finished, because the next member by identity was 7.1 mean gaps away and had no transport. The node needs its reply to become active. The vicinity now reaches it.
