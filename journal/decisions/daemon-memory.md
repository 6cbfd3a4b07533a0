# Garbage collector settings

## Problem

One binary has three targets that pull `GOGC` in different directions: an idle node under 20 MiB, little collector CPU on a busy
node with a heap of a few MiB, and a 250 MB index under 512 MiB resident.

## Options

All figures come from a 32-core machine with a load average of 50 to 110 from other work, so CPU differences under about 10% are noise.

- **Cluster:** 12 nodes; 30,000 uploads and 120,000 reads of 4 KiB over HTTP, 128 at a time. CPU is the sum over the nodes. Memory is the
  mean anonymous resident memory at the end of the load, and 17 s later (one run).
- **Index:** one process that holds 250 MB without pointers and allocates 4 KiB buffers for 4 s. Peak resident memory, one run.

| Setting | Collections per node | CPU s, by run | Busy MiB | Idle MiB | Index MiB |
| --- | --- | --- | --- | --- | --- |
| `GOGC=100` (Go's default) | 54-57 | 75.8, 80.8, 77.2; 79.5, 70.3, 79.1 | 20-25 | 21.1 | 524 |
| `GOGC=400` | 9-11 | 73.0, 74.7, 71.3 | 43-48 | 47.4 | 1,294 |
| Headroom of 0.5 s of allocation | 20-26 | 78.2, 76.9, 75.5 | 23-30 | 11.8 | 339 |
| Headroom of 2 s of allocation | 5-8 | 85.3, 72.5, 73.0 | 47-80 | 13.0 | not run |

`GOMEMLIMIT` with `GOGC=off` was not built: the right limit depends on the record count, and a limit below the live heap makes
the collector run continuously.

## Choice

After each collection, the daemon sets the headroom to 30 s (12 s until the last section) of the measured allocation rate, between 2 and 64 MiB, and at
least an eighth of the live heap. After 5 s with little allocation it returns spare memory to the system. It is the only setting
that meets both memory targets: no fixed `GOGC` does.

The first choice was half a second. Two cases raised it: nodes with hundreds of connections to mark ([peak.md](peak.md)), and reads that waited for collections
during a join wave ([join-wave-cpu.md](join-wave-cpu.md)).

It went from 4 s to 12 s for 1,000 nodes under churn, where the collector's workers took a tenth of the nodes' CPU time ([churn-read-latency.md](churn-read-latency.md)). The gain was not measured alone.
The rate is taken over at least 100 ms: a forced collection directly after a sample had looked like a burst, and an idle node was seen with a heap goal of 71 MB.

A wrong guess: I expected a visible CPU gain from fewer collections, and `GOGC=400` seemed to give 5%. The 2 s headroom collects
ten times less often than the default, triples the busy memory, and shows no gain above the noise. So at this load the collector is a small
part of the CPU time, and the adaptive setting is justified by memory alone.

## Idle nodes

`fenwick devnet up --nodes N --hour 2m`, empty nodes, measured over 20 s after 20 s of rest. Load average 40 to 200.

| Nodes | Ready after | Anonymous MiB, mean / max | PSS MiB | RSS MiB | Threads | CPU, % of a core |
| --- | --- | --- | --- | --- | --- | --- |
| 50 | 0.6 s | 7.7 / 9.4 | 8.1 | 28.3 | 8.2 | 0.62 |
| 200 | 1.8 s | 8.9 / 10.1 | 9.0 | 29.5 | 8.3 | 0.61 |
| 1,000 | 12.9 s (27.1 s in another run) | 10.7 / 14.0 | 10.7 | 31.5 | 8.8 | 0.54 |

RSS counts about 20 MiB of the executable's pages in every process, although the machine holds them once. These runs had the 2 s
headroom; the other 1,000-node run had 0.5 s, and 9.4 MiB of PSS. They had `debug.pprof_listen` set, as every devnet node does. Without it the
daemon also turns heap sampling off.

## Headroom of 30 s, and pooled buffers

Under churn on 1,000 nodes, collections every 12 s took 10% of the samples, a third of the marking on goroutine stacks. At 30 s they take 6%, with half as many samples. A busy node's headroom is 2.5 times as large, up to the same 64 MiB.

An idle node's scrub reads a record above 512 KiB into a pooled buffer of 4 MiB. That buffer counted as live, so it was not returned until two later collections had dropped it, minutes later.
Spare memory is now measured from the lowest live heap since the last return, and an idle node checks 1 s after a collection. Devnet nodes also run without heap sampling, as a default node does.

| 7,000 records per node, side by side, one run each | Mean PSS, MiB | Largest | Collections per node and minute |
| --- | --- | --- | --- |
| 50 nodes, both without heap sampling: before / after | 17.9 / 15.1 | 21.8 / 18.3 | 1.1 / 1.7 |
| 80 nodes, also with / without heap sampling | 17.0 / 14.6 | 20.6 / 17.7 | |

Of a node with 16 MiB, 4 are live objects, 5 are unused parts of their spans, up to 4 are the collector's metadata and 2 are stacks.
