# Less work in a join wave

The workload is `fenwick bench reclaim`. [background-rate.md](background-rate.md) describes the machine and the spread between runs.

## Roofline

| Limit | Work | Time |
| --- | --- | --- |
| Disk, 2.5 GB/s | 3.27 GB written once | 1.27 s |
| CPU, 32 cores | 28 GB hashed at 1.48 GB/s, 3.27 GB of TLS at 0.85 GB/s | 0.70 s |

The real cost is higher: an unthrottled wave takes 80 CPU-seconds, which is 2.5 s on 32 cores. About a fifth of it is the foreground load, which the roofline counts as free.
An old node's profile: SHA-256 27 to 30%, system calls 24% (sockets, page cache, fsync), memmove 6 to 11%, CRC 5%.

## First run

8.27 s, p99 11.4 ms (void), 15.6 cores used. 262 of 736 audits failed, and provers read 9.0 bytes per byte freed.

## Changes to the work itself

| Change | Gain by itself |
| --- | --- |
| Newcomers copy cells in a shared order, and the pruner waits up to 2 s for a pending take-over (`take-over.md`) | Failed audits 262 to 28; bytes proved 27.7 to 21.1 GB. No gain in time: the budget hid it. |
| Challenge 6 members first (`audit-batches.md`) | Bytes proved 20.0 to 17.9 GB. Unthrottled 4.33 to 3.41 s, together with one slot instead of two. |
| Gossip also goes to both ring neighbours | Removed a random tail of up to 7 s. Random forwarding missed about 2% of nodes per record, and they waited for a heartbeat. |
| Pooled hand-off buffers, and 4 s of allocation between collections | A trace showed 7 collections in 3 s with mark phases up to 98 ms, and 2.5 s of goroutine time in assists. Unthrottled p99 went from 34 to 19 and 23 ms, but those runs also put all processes in one scheduling group. |
| At least slots + 2 Go processors | With 2 processors and 2 slots, reads waited for Go's 10 ms preemption. 10.1 to 8.3 s at a similar p99. |
| Compaction paced as repair while it holds unreclaimed space | Its median wait had been 440 ms, at the very end of the wave. Not measured apart. |
| Dials of a starting node 8 ms apart, and a budget for newcomers that serve no reads yet | Slow reads in the first 750 ms fell from 153 to 270 down to 30 to 83. This is what made the runs valid. |

## Where the target is missed

The target is twice the roofline, 2.5 s. The wave needs about 80 CPU-seconds, which alone is 2.5 s on 32 cores, and the latency bound allows about two thirds of the cores.
The first 0.2 s are the newcomers' start. A system-wide profile of an unlimited wave, on a shared machine and before the wake-ups were reduced:

| Part | Share of CPU |
| --- | --- |
| Proofs: hashing 60%, copy from the page cache 20%, CRC and index the rest | 24% |
| TLS and sockets, bulk and foreground | 20% |
| Go scheduler, monitor thread and stack growth | 16% |
| Hand-off: reading, verifying and storing | 12% |
| Foreground handlers, gateway and load generator | 11% |
| Gossip, summaries and handshakes | 7% |
| Other | 10% |

Next, in order of expected gain:

1. One read for all pruners of a record. In this wave 2.3 nodes prune each record, and each has it proved separately. A nonce to which all of them contribute would save over half of the proof work. It changes the log format, and gains nothing for a single join.
2. Direct I/O for hand-off writes, which allocate and copy 3.3 GB of page cache. The newcomer's proofs would then have to read from disk.
3. Lanes for large records, by streaming several of them at once.

## Fewer messages and cheaper reads

That section blamed the processors alone. The disk is saturated too: see [disk-operations.md](disk-operations.md). A trace of every request in one wave, on the shared machine, found the other surprise:

| Calls | Before | After |
| --- | --- | --- |
| Gossip | 30,391 | 11,301 |
| Replica writes / reads | 13,569 / 5,254 | The same |
| Summaries / fetches / challenges / pings | 4,923 / 3,135 / 2,912 / 2,952 | The same |

| Change | Gain by itself |
| --- | --- |
| Relays at most every 150 ms | The table above. Membership had 7 of 77 CPU-seconds; not measured afterwards. My first version sent the relays along with announcements, to 26 members. |
| A known certificate is not verified again | 0.7 CPU-seconds in the profile |
| Consecutive keys skip the index search; counting sort for the lanes | Reads of mixed records on 32 threads from 0.28 to 0.27 ns per byte |
| A read buffer of 1 MiB | Reading and hashing from 0.81 to 0.78 ns per byte. 2 MiB gave 0.80; against 0.75 at 512 KiB in another series, 256 KiB gave 0.83 and 128 KiB 0.99. |
| Twice the slots on a node without reads | `prune` from 408,000 to 486,000 deletions/s, not alternated. One slot on 16 nodes was why it kept only 15 cores busy. |

Not built:

| Option | Why |
| --- | --- |
| One nonce for all pruners of a record | It would save about 10 of 77 CPU-seconds, but no disk time, and nothing after a single join. The log format forbids a repeated nonce, so every verifier would change. |
| CRC-32C with AVX-512 | `klauspost/crc32` has it switched off, as not significantly faster than SSE 4.2 even on Zen 5. |
| Proofs from mapped files | The mapped pages would count as resident, or cost a TLB shootdown per chunk. |

Next: fewer disk requests per upload on a filesystem without a journal, and then the shared nonce.
